"""Faults for a local demo, made with `tidemark fault` and by changing a dead node's folders."""

import random
import shutil
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from verify.record import Op
from verify.recorder.cluster import SetupError
from verify.recorder.connection import Connection, Context, now
from verify.recorder.workload import Workload

RECOVERY_SECONDS = 240


class Faults:
    """Each fault mends itself, and none destroys the disks of more than a minority."""

    def __init__(self, context: Context, workload: Workload, seed: int) -> None:
        self._context = context
        self._workload = workload
        self._random = random.Random(seed)
        self._nodes = list(context.cluster.nodes)
        self._minority = len(self._nodes) // 2
        self._leader = self._nodes[0]

    def run(self, names: list[str], stop: threading.Event) -> None:
        while True:
            for name in self._random.sample(names, len(names)):
                self._await_health()
                if stop.wait(2):
                    return
                print(f"{now():7.1f} {name}, led by {self._leader}", file=sys.stderr)
                with self._noting(name):
                    FAULTS[name](self)

    def kill_leader(self) -> None:
        self._kill([self._leader])

    def kill_followers(self) -> None:
        self._kill(self._followers()[: self._random.randint(1, self._minority)])

    def pause_leader(self) -> None:
        self._pause([self._leader])

    def pause_followers(self) -> None:
        """They wake up with procedures half run, which their clients have sent elsewhere."""
        self._pause(self._followers()[: self._minority])

    def pause_long(self) -> None:
        """For longer than a procedure may run, which must not count against one."""
        nodes = self._random.sample(self._nodes, self._minority)
        self._do("pause", *nodes)
        time.sleep(7)
        self._do("resume", *nodes)

    def cut_leader(self) -> None:
        self._cut([self._leader])

    def cut_region(self) -> None:
        nodes = self._context.cluster.nodes
        self._cut([n for n in nodes if nodes[n]["region"] == nodes[self._leader]["region"]])

    def cut_followers(self) -> None:
        self._cut(self._followers()[: self._minority])

    def cut_and_pause(self) -> None:
        """The leader is frozen with doomed writes, and wakes up still cut off."""
        self._do("partition", self._leader)
        self.pause_leader()
        self._hold()
        self._do("heal")

    def hand_over(self) -> None:
        """The leader is frozen at about the moment that it hands over."""
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self._context.cluster.command, ["transfer-leader"], "--timeout", "2")
            time.sleep(self._random.uniform(0, 1.5))
            self.pause_leader()

    def storm(self) -> None:
        """Partitions change faster than elections settle, so that doomed writes are inherited."""
        for _ in range(8):
            size = self._random.randint(1, self._minority)
            self._do("partition", *self._random.sample(self._nodes, size))
            if self._random.random() < 0.5:
                self._do("heal")
        self._do("heal")

    def no_majority(self) -> None:
        victim, *cut = self._random.sample(self._nodes, self._minority + 1)
        self._do("partition", *cut)
        self._do("kill", victim)
        with self._noting("split", no_majority=self._nodes):
            self._hold()
        self._do("heal")
        self._do("start", victim)

    def restart_all(self) -> None:
        self._do("kill", *self._nodes)
        self._start(self._nodes)

    def reboot_all(self) -> None:
        self._do("kill", *self._nodes)
        for node in self._nodes:
            shutil.rmtree(self._witness(node))
        self._start(self._nodes)

    def wipe(self) -> None:
        self._forget(self._random.choice(self._nodes), shutil.rmtree)

    def wipe_majority(self) -> None:
        """A bare majority commits, and returns with empty disks. Then they are put back."""
        behind = self._random.sample(self._nodes, self._minority)
        ahead = [node for node in self._nodes if node not in behind]
        aside = {node: self._data(node).with_name("old-data") for node in ahead}
        self._do("partition", *behind)
        self._hold()
        self._do("kill", *ahead)
        self._do("heal")
        rebooted = self._random.random() < 0.5
        for node in ahead:
            self._data(node).rename(aside[node])
            if rebooted:
                shutil.rmtree(self._witness(node))
        with self._noting("empty", lost_majority=ahead, lost_disk=ahead, no_majority=self._nodes):
            self._start(ahead)
            time.sleep(6)
        self._do("kill", *ahead)
        for node in ahead:
            shutil.rmtree(self._data(node))
            aside[node].rename(self._data(node))
        self._start(ahead)

    def restore(self) -> None:
        node = self._random.choice(self._nodes)
        copy = self._data(node).with_name("old-data")
        self._do("kill", node)
        shutil.copytree(self._data(node), copy)
        self._do("start", node)
        self._await_health()

        def put_back(data: Path) -> None:
            shutil.rmtree(data)
            copy.rename(data)

        self._forget(node, put_back, old=True)

    def damage(self) -> None:
        def overwrite(data: Path) -> None:
            for file in sorted(data.rglob("*")):
                if file.is_file() and file.stat().st_size and self._random.random() < 0.5:
                    with file.open("r+b") as content:
                        content.seek(self._random.randrange(min(file.stat().st_size, 1 << 20)))
                        content.write(self._random.randbytes(16))

        self._forget(self._random.choice(self._nodes), overwrite, certain=False)

    def _forget(
        self, node: str, spoil: Callable[[Path], None], certain: bool = True, old: bool = False
    ) -> None:
        """A bare majority commits and dies. One of it returns without those writes, and with the
        nodes that never had them it would make a majority. Unless the loss is `certain`, the node
        may have lost nothing, and then that majority is a true one."""
        behind = self._random.sample([n for n in self._nodes if n != node], self._minority)
        ahead = [n for n in self._nodes if n not in behind]
        self._do("partition", *behind)
        self._hold()
        self._do("kill", *ahead)
        self._do("heal")
        spoil(self._data(node))
        if self._random.random() < 0.5:
            shutil.rmtree(self._witness(node))
        afflicted = {"lost_disk": [node], "no_majority": self._nodes} if certain else {}
        afflicted |= {"old_disk": [node]} if old else {}
        with self._noting("return", **afflicted):
            self._start_spoiled(node)
            time.sleep(6)
        self._start([n for n in ahead if n != node])

    def _start_spoiled(self, node: str) -> None:
        """A node that will not start breaks a promise. It is wiped, so that the run goes on."""
        try:
            self._do("start", node)
        except SetupError as error:
            ask = {"name": "start", "would_not_start": [node]}
            self._context.record.add(Op("fault", "", now(), now(), ask, 0, {"log": str(error)}))
            shutil.rmtree(self._data(node))
            self._do("start", node)

    def _kill(self, nodes: list[str]) -> None:
        self._do("kill", *nodes)
        self._hold()
        self._start(nodes)

    def _pause(self, nodes: list[str]) -> None:
        self._do("pause", *nodes)
        self._hold()
        self._do("resume", *nodes)

    def _cut(self, nodes: list[str]) -> None:
        self._do("partition", *nodes)
        with self._noting("cut", no_majority=nodes):
            self._hold()
        self._do("heal")

    def _followers(self) -> list[str]:
        followers = [node for node in self._nodes if node != self._leader]
        return self._random.sample(followers, len(followers))

    def _start(self, nodes: list[str]) -> None:
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(lambda node: self._do("start", node), nodes))

    def _data(self, node: str) -> Path:
        return Path(self._context.cluster.nodes[node]["data"])

    def _witness(self, node: str) -> Path:
        return Path(tomllib.loads(self._data(node).with_name("node.toml").read_text())["witness"])

    def _do(self, *fault: str) -> None:
        self._context.cluster.command(["fault"], *fault)

    def _hold(self) -> None:
        time.sleep(self._random.uniform(0.5, 4))

    @contextmanager
    def _noting(self, name: str, **afflicted: list[str]) -> Iterator[None]:
        start = now()
        yield
        self._context.record.add(Op("fault", "", start, now(), {"name": name, **afflicted}))

    def _await_health(self) -> None:
        deadline = now() + RECOVERY_SECONDS
        for node in self._nodes:
            connection = Connection(self._context, node)
            while not connection.read(self._workload.books() | {"view": "linearizable"}).ok:
                if now() > deadline:
                    raise SetupError(f"{node} has not recovered in {RECOVERY_SECONDS} s")
                time.sleep(0.2)
            if connection.status().reply.get("role") == "leader":
                self._leader = node
            connection.close()


FAULTS: dict[str, Callable[[Faults], None]] = {
    fault.__name__.replace("_", "-"): fault
    for fault in (
        Faults.kill_leader,
        Faults.kill_followers,
        Faults.pause_leader,
        Faults.pause_followers,
        Faults.pause_long,
        Faults.cut_leader,
        Faults.cut_region,
        Faults.cut_followers,
        Faults.cut_and_pause,
        Faults.hand_over,
        Faults.storm,
        Faults.no_majority,
        Faults.restart_all,
        Faults.reboot_all,
        Faults.wipe,
        Faults.wipe_majority,
        Faults.restore,
        Faults.damage,
    )
}
