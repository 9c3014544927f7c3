"""The member's gateway, which is killed now and then, and the clients that go through it."""

import http.client
import random
import re
import subprocess
import threading
from collections.abc import Callable
from typing import ClassVar

from verify.record import ANY_NODE, GATEWAY, JAVA, Json, Op, request_id
from verify.recorder.cluster import LAUNCHER, SetupError
from verify.recorder.connection import Connection, Context, Token, connection_numbers
from verify.recorder.queries import VIEWS
from verify.recorder.workload import Workload

LIFE_SECONDS = 20
TRYING_SECONDS = 8


class Gateway:
    """Only the first start is waited for. During a later one its clients fail to connect."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._token_file = context.cluster.folder / f"certs/{context.member}.token"
        self.address = ""
        self._start()
        self.authorization = {"Authorization": f"Bearer {self._token_file.read_text().strip()}"}

    def kill_repeatedly(self, stop: threading.Event) -> None:
        while not stop.wait(LIFE_SECONDS):
            self.close()
            self._start()

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def _start(self) -> None:
        options = ["--dir", self._context.cluster.folder, "--as", self._context.member]
        options += ["--port", "0", "--token-file", self._token_file]
        self._process = subprocess.Popen(
            [LAUNCHER, "gateway", *options, "--timeout", str(TRYING_SECONDS)],
            stdout=subprocess.PIPE,
            text=True,
        )
        for line in self._process.stdout:
            if found := re.search(r"http://(127\.0\.0\.1:\d+)", line):
                self.address = found[1]
                return
        raise SetupError("the gateway did not start: set JAVA_HOME to a JDK 25, or pass --no-java")


class GatewayConnection(Connection):
    """Its exchanges are judged as calls of the Java client, which the gateway wraps."""

    marks: ClassVar[Json] = {JAVA: True, GATEWAY: True}

    def __init__(self, context: Context, gateway: Gateway) -> None:
        super().__init__(context, ANY_NODE)
        self._gateway = gateway

    def _open(self) -> http.client.HTTPConnection:
        if self._http is None or self._http.sock is None:
            self._http = http.client.HTTPConnection(self._gateway.address, timeout=self.timeout)
            self._number, self._token = next(connection_numbers), Token()
            self._token.headers = dict(self._gateway.authorization)
            self._http.connect()
        return self._http


class GatewayUser:
    def __init__(self, context: Context, workload: Workload, gateway: Gateway) -> None:
        self._knowledge = context.knowledge
        self._workload = workload
        self._connection = GatewayConnection(context, gateway)
        self._unanswered: list[Json] = []

    def pay(self) -> None:
        """Resends what was not answered, as the guide says. It asks for Pending in vain."""
        writes = self._unanswered or [self._workload.simple_write()]
        op = self._connection.write(writes[0], random.choice(["pending", "committed"]))
        self._unanswered = writes if _is_due_again(op) else []
        self._read_back()

    def pay_many(self) -> None:
        writes = self._unanswered or [self._workload.ledger_write() for _ in range(4)]
        if ops := self._connection.write_many(writes):
            writes = [write for write, op in zip(writes, ops, strict=True) if _is_due_again(op)]
        self._unanswered = writes
        self._read_back()

    def look_up(self) -> None:
        if write := self._knowledge.some_write():
            self._connection.look_up(request_id(write))
        self._connection.tx(self._knowledge.some_id())
        ask = {"query": "ledger.payment", "args": self._workload.reference()}
        self._connection.query(ask | {"view": random.choice(VIEWS)})

    def _read_back(self) -> None:
        self._connection.read(self._workload.any_read() | {"view": random.choice(VIEWS)})


def _is_due_again(op: Op) -> bool:
    return op.unknown or bool(op.reply.get("retryable"))


# Each kind of client, and how many pauses it takes between steps.
GATEWAY_KINDS: list[tuple[Callable[[GatewayUser], None], int]] = [
    (GatewayUser.pay, 2),
    (GatewayUser.pay, 2),
    (GatewayUser.pay_many, 3),
    (GatewayUser.look_up, 8),
]
