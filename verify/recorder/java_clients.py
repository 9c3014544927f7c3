"""The kinds of client that go through the Java library. Every node gets one of each."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

from verify.record import request_id
from verify.recorder.connection import Context
from verify.recorder.java import JavaClient
from verify.recorder.workload import Workload

SHARING_THREADS = 3


class JavaUser:
    def __init__(self, context: Context, workload: Workload, node: str) -> None:
        self._context = context
        self._knowledge = context.knowledge
        self._workload = workload
        self._node = node
        self._feed_position: str | None = None

    @cached_property
    def _here(self) -> JavaClient:
        """On a follower its writes are forwarded, and answered before that node shows them."""
        return JavaClient(self._context, [self._node])

    @cached_property
    def _pair(self) -> JavaClient:
        """May write through one follower and read from another."""
        return JavaClient(self._context, self._context.cluster.some_nodes(self._node, 2))

    @cached_property
    def _anywhere(self) -> JavaClient:
        return JavaClient(self._context, [], self._context.cluster.nodes[self._node]["region"])

    def read_back_here(self) -> None:
        self._read_back(self._here, random.choice(["pending", "committed", "committed"]))

    def read_back_anywhere(self) -> None:
        self._read_back(self._anywhere, random.choice(["pending", "committed"]))

    def read_back_from_many_threads(self) -> None:
        """Nothing here is Pending: which thread would hear of a rollback is not promised."""
        with ThreadPoolExecutor(SHARING_THREADS) as pool:
            list(pool.map(self._read_back, [self._pair] * SHARING_THREADS, ["committed"] * 9))

    def _read_back(self, client: JavaClient, wait: str) -> None:
        earlier = self._knowledge.some_write() if random.random() < 0.2 else None
        fits = earlier and earlier["op"] != "commit"
        write = client.write(earlier if fits else self._workload.simple_write(), wait)
        if write.reply.get("status") == "Pending" and random.random() < 0.3:
            client.await_handle(write)
        client.read(self._workload.any_read() | {"view": random.choice(["current", "committed"])})

    def submit(self) -> None:
        client = random.choice([self._here, self._pair, self._anywhere])
        write = client.tally(self._workload.tallies.for_java("submit"))
        if write.reply.get("status") == "Pending" and random.random() < 0.1:
            client.await_handle(write)

    def transact(self) -> None:
        self._anywhere.tally(self._workload.tallies.for_java("transact"))

    def look_up(self) -> None:
        if write := self._knowledge.some_write():
            kind = "cancel" if random.random() < 0.2 else "lookup"
            self._anywhere.ask_about(request_id(write), kind)

    def look_back(self) -> None:
        """Long scans come in several pages, which the client joins."""
        ask = self._workload.long_scan() if random.random() < 0.1 else self._workload.any_read()
        self._anywhere.read(ask | {"view": "current", "at": str(self._knowledge.some_id())})
        self._anywhere.tx(self._knowledge.some_id())

    def follow_feed(self) -> None:
        page = self._anywhere.feed(self._feed_position or str(self._knowledge.just_committed()))
        self._feed_position = page.reply.get("through")


# Each kind of client, and how many pauses it takes between steps.
JAVA_KINDS: list[tuple[Callable[[JavaUser], None], int]] = [
    (JavaUser.read_back_here, 2),
    (JavaUser.read_back_anywhere, 3),
    (JavaUser.read_back_from_many_threads, 6),
    (JavaUser.submit, 1),
    (JavaUser.transact, 8),
    (JavaUser.look_up, 8),
    (JavaUser.look_back, 15),
    (JavaUser.follow_feed, 2),
]
