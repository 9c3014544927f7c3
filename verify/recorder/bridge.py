"""The Java process that runs the shipped client, as `Bridge.java` describes it."""

import itertools
import json
import os
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path

from verify.record import Json
from verify.recorder.cluster import LAUNCHER, SetupError

HOME = LAUNCHER.parents[1]
LIBRARIES = (HOME / "lib", HOME / "cli/target/tidemark/lib")
ANSWER_SECONDS = 120


class Bridge:
    def __init__(self, identity: list[Path]) -> None:
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        library = next((folder for folder in LIBRARIES if folder.is_dir()), LIBRARIES[0])
        options = ["-Xmx1g", "-XX:ActiveProcessorCount=4", "--enable-native-access=ALL-UNNAMED"]
        source = Path(__file__).with_name("Bridge.java")
        self._process = subprocess.Popen(
            [java, *options, "-cp", library / "*", source, *identity],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._lock = threading.Lock()
        self._tags = itertools.count()
        self._waiting: dict[int, Future[Json]] = {}
        self._ended = False
        threading.Thread(target=self._listen, daemon=True).start()

    def call(self, client: int, kind: str, ask: Json) -> Json:
        tag, reply = next(self._tags), Future[Json]()
        self._waiting[tag] = reply
        if self._ended:
            raise _gone()
        with self._lock:
            line = json.dumps({"tag": tag, "client": client, "kind": kind, "ask": ask})
            print(line, file=self._process.stdin, flush=True)
        try:
            return reply.result(ANSWER_SECONDS)
        except TimeoutError:
            return {"error": "UNEXPECTED", "message": "the call outlived its deadline"}

    def close(self) -> None:
        self._process.stdin.close()
        self._process.wait()

    def _listen(self) -> None:
        for line in self._process.stdout:
            if line.startswith("{"):  # The libraries log to the same stream.
                reply = json.loads(line)
                self._waiting.pop(reply.pop("tag")).set_result(reply)
        self._ended = True
        for reply in list(self._waiting.values()):
            reply.set_exception(_gone())


def _gone() -> SetupError:
    return SetupError("the Java client has ended: set JAVA_HOME to a JDK 25, or pass --no-java")
