"""A cluster as its cluster.json describes it, and the command line that goes with it."""

import json
import random
import ssl
import subprocess
from dataclasses import dataclass
from pathlib import Path

from verify.record import Json

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "tidemark"


class SetupError(Exception):
    """The run could not be made, which says nothing about the promises."""


@dataclass(frozen=True)
class Cluster:
    folder: Path
    description: Json

    @staticmethod
    def load(path: Path) -> "Cluster":
        return Cluster(path.resolve().parent, json.loads(path.read_text()))

    @property
    def nodes(self) -> dict[str, Json]:
        return {node["name"]: node for node in self.description["nodes"]}

    def some_nodes(self, first: str, count: int) -> list[str]:
        """That node and others, all different if there are enough."""
        others = [node for node in self.nodes if node != first]
        random.shuffle(others)
        return ([first, *others] * count)[:count]

    def command(self, verb: list[str], *arguments: str) -> None:
        line = [str(LAUNCHER), *verb, "--dir", str(self.folder), *arguments]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise SetupError(f"{' '.join(line)}: {done.stdout}{done.stderr}")

    def admin(self) -> ssl.SSLContext:
        return self._identity(self.description["admin"]["cert"], self.description["admin"]["key"])

    def new_identity(self, name: str, role: str = "member") -> ssl.SSLContext:
        self.command(["cert", "issue"], name, "--role", role)
        return self._identity(*self.files_of(name)[1:])

    def files_of(self, member: str) -> list[Path]:
        """The authority's certificate, and the member's certificate and key."""
        names = [self.description["ca"], f"certs/{member}.pem", f"certs/{member}.key"]
        return [self.folder / name for name in names]

    def _identity(self, certificate: str | Path, key: str | Path) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.folder / self.description["ca"])
        context.load_cert_chain(self.folder / certificate, self.folder / key)
        return context
