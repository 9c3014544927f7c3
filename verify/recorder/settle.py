"""The end of a run: learns the fate of every request and version, then reads every replica."""

import random
import time
from bisect import bisect_left
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from verify.record import ACCOUNTS, AVAILABLE, CONCLUSIVE, PAYMENTS, PLAIN, Json, Op, TxId
from verify.recorder.clients import next_page
from verify.recorder.connection import Connection, Context, now
from verify.recorder.workload import Workload

T = TypeVar("T")
THREADS = 28
LAPSE_SECONDS = 60
OLD_IDS_PER_NODE = 100
OLD_READS_PER_NODE = 50


class Settlement:
    def __init__(self, context: Context, workload: Workload, seconds: float) -> None:
        self._context = context
        self._knowledge = context.knowledge
        self._workload = workload
        self._deadline = now() + seconds
        self._nodes = list(context.cluster.nodes)

    def run(self, digest: bool) -> None:
        self._settle_writes()
        self._spread(list(self._knowledge.cancelled), self._cancel)
        self._spread(self._doubtful_writes(), self._resend)
        self._settle_writes()
        self._spread(self._workload.day.doubtful, self._resend_days)
        self._spread(self._workload.day.last_questions(), self._ask_day)
        self._spread(list(self._knowledge.issued), self._settle_term)
        self._read_tallies()
        self._read_lapsed()
        with ThreadPoolExecutor(len(self._nodes)) as pool:
            versions = list(pool.map(self._read_replica, self._nodes))
            if digest and versions[0]:
                list(pool.map(self._digest, self._nodes, [versions[0]] * len(self._nodes)))
        self._spread(list(self._knowledge.issued), self._settle_term)

    def _spread(self, items: list[T], work: Callable[[Connection, T], object]) -> None:
        def share(index: int) -> None:
            connection = Connection(self._context, self._nodes[index % len(self._nodes)])
            for item in items[index::THREADS]:
                work(connection, item)

        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(share, range(THREADS)))

    def _until(self, ask: Callable[[], Op], done: Callable[[Op], bool]) -> Op | None:
        while now() < self._deadline:
            if done(op := ask()):
                return op
            time.sleep(0.2)
        return None

    def _roam(self, connection: Connection, op: Op) -> Op:
        """Moves on from a node that failed, so that one absent node does not hold up the rest."""
        if not op.ok:
            connection.close()
            connection.node = random.choice(self._nodes)
        return op

    def _settle_writes(self) -> None:
        self._spread(list(self._knowledge.write_of), self._status)

    def _status(self, connection: Connection, txid: TxId) -> str | None:
        if txid not in self._knowledge.final:
            self._until(
                lambda: self._roam(connection, connection.tx(txid, wait=True, final=True)),
                lambda op: txid in self._knowledge.final or op.http == 404,
            )
        return self._knowledge.final.get(txid)

    def _settle_term(self, connection: Connection, term: int) -> None:
        """Finds where the term's Committed versions end and its Invalid ones begin."""
        ids = sorted(self._knowledge.issued[term])
        bisect_left(ids, True, key=lambda txid: self._status(connection, txid) != "Committed")

    def _doubtful_writes(self) -> list[Json]:
        committed = {
            write["id"]
            for txid, write in self._knowledge.write_of.items()
            if self._knowledge.final.get(txid) == "Committed"
        }
        return [self._knowledge.writes[name] for name in self._knowledge.unknown - committed]

    def _resend(self, connection: Connection, write: Json) -> None:
        self._until(
            lambda: self._roam(connection, connection.write(write | {"final": True}, "committed")),
            lambda op: op.reply.get("status") == "Committed" or op.reply.get("error") in CONCLUSIVE,
        )

    def _resend_days(self, members: Connection, write: Json) -> None:
        own = Connection(self._context, members.node, self._workload.day.identity_for(write))
        self._until(
            lambda: self._roam(own, own.write(write, "committed", "day")),
            lambda op: op.reply.get("status") == "Committed",
        )
        own.close()

    def _ask_day(self, members: Connection, question: Json) -> None:
        own = Connection(self._context, members.node, self._workload.day.identity)
        self._until(lambda: self._roam(own, own.query(question, "day_query")), lambda op: op.ok)
        own.close()

    def _cancel(self, connection: Connection, request: str) -> None:
        """Learns which IDs name cancellations, as an unknown write may have been given one."""
        self._until(
            lambda: self._roam(connection, connection.cancel(request)),
            # The error says that it ran, with a result that is too long to keep.
            lambda op: (
                op.reply.get("status") == "Committed" or op.reply.get("error") == "REQUEST_EXPIRED"
            ),
        )

    def _read_tallies(self) -> None:
        tallies, node = self._workload.tallies, self._nodes[0]
        outsider = Connection(self._context, node, self._context.outsider)
        self._scan_tallies(Connection(self._context, node), tallies.members_scan())
        for ask in tallies.outsiders_scans():
            self._scan_tallies(outsider, ask)

    def _read_lapsed(self) -> None:
        """Waits until the outsider has no open hold, and asks how its holds ended."""
        bank = self._workload.outsider
        outsider = Connection(self._context, self._nodes[0], self._context.outsider)

        def ask(query: str, arguments: Json, kind: str) -> Op:
            question = {"query": query, "args": arguments, "view": "linearizable"}
            return self._roam(outsider, outsider.query(question, kind))

        patience = now() + LAPSE_SECONDS
        self._until(
            lambda: ask("ledger.holds", {"bank": bank}, "waiting"),
            lambda op: now() > patience or (op.ok and not op.reply["result"]["holds"]),
        )
        pair = {"payer": bank, "payee": bank}
        self._until(lambda: ask("ledger.ended_holds", pair, "lapsed"), lambda op: op.ok)

    def _scan_tallies(self, connection: Connection, ask: Json | None) -> None:
        def read() -> Op:
            return self._roam(connection, connection.read(ask, "tallies"))

        while ask and (page := self._until(read, lambda op: op.ok)):
            ask = next_page(page) if page.reply.get("next") else None

    def _read_replica(self, node: str) -> str | None:
        connection, workload, version = Connection(self._context, node), self._workload, None
        tables = [workload.whole(table) for table in (PLAIN, ACCOUNTS, AVAILABLE)]
        for bank in workload.banks:
            tables += [workload.holds_in_favour(bank), workload.whole(PAYMENTS, bank)]
        for ask in [*tables, workload.books()]:
            page = self._read(connection, ask | {"view": "linearizable", "final": True})
            while page and page.reply.get("next"):
                page = self._read(connection, next_page(page))
            version = page.reply["as_of"] if page else None
        for txid in _sample(self._knowledge.final):
            if now() < self._deadline:
                connection.tx(txid, final=True)
        for _ in range(OLD_READS_PER_NODE):
            if now() < self._deadline:
                at = str(self._knowledge.once_committed())
                connection.read(workload.any_read() | {"view": "committed", "at": at})
        self._until(connection.status, lambda op: op.ok)
        return version

    def _read(self, connection: Connection, ask: Json) -> Op | None:
        return self._until(lambda: connection.read(ask), lambda op: op.ok)

    def _digest(self, node: str, at: str) -> None:
        connection = Connection(self._context, node, self._context.cluster.admin())
        connection.timeout = 600
        self._until(lambda: connection.digest(at), lambda op: op.ok)


def _sample(ids: Iterable[TxId]) -> list[TxId]:
    everything = list(ids)
    return random.sample(everything, min(len(everything), OLD_IDS_PER_NODE))
