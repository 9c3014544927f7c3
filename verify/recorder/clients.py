"""The kinds of client that every node gets. Each kind has its own thread and connection, so one
that waits on a cut-off node does not keep the others from asking it."""

import json
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from math import inf

from verify.record import Json, Op, TxId, decode, request_id
from verify.recorder.connection import BROKEN, Connection, Context, now
from verify.recorder.workload import Workload

FEED_JOIN_SECONDS = 0.2
KEEP_WARM_SECONDS = 60
PIN_SECONDS = 90
RACERS = 3


class Client:
    def __init__(self, context: Context, workload: Workload, node: str) -> None:
        self._context = context
        self._knowledge = context.knowledge
        self._workload = workload
        self._here = Connection(context, node)
        self._other = Connection(context, random.choice(list(context.cluster.nodes)))
        self._racers = [Connection(context, n) for n in context.cluster.some_nodes(node, RACERS)]
        self._outsider = Connection(context, node, context.outsider)
        self._cursors: dict[tuple[str, str], Json] = {}
        self._pin: Op | None = None
        self._heard = 0
        self._warm_until = 0.0
        self._feed_position: str | None = None

    def write_pending(self) -> None:
        self._here.write(self._workload.any_write(), "pending")

    def write_and_read_back(self) -> None:
        self._here.write(self._workload.any_write(), random.choice(["pending"] * 3 + ["committed"]))
        self._here.read(self._workload.any_read() | {"view": "current"})

    def keep_reading_back(self) -> None:
        """Never waits for a commit, so it is at work while a cut-off leader's lease runs out."""
        self._here.write(self._workload.simple_write(), "pending")
        self._here.read(self._workload.any_read() | {"view": "current"})

    def write_committed(self) -> None:
        self._here.write(self._workload.any_write(), "committed")

    def duplicate(self) -> None:
        if write := self._knowledge.some_write():
            self._here.write(write, random.choice(["pending", "committed"]))

    def write_many(self) -> None:
        """Sends new calls and an earlier one in one request, and reads on that connection."""
        writes = [self._workload.ledger_write() for _ in range(3)]
        if (earlier := self._knowledge.some_write()) and earlier["op"].startswith("ledger."):
            writes.insert(random.randrange(4), earlier)
        self._here.write_many(writes)
        self._here.read(self._workload.any_read() | {"view": "current"})

    def write_quietly(self) -> None:
        self._here.write(self._workload.quiet_write(), "pending")

    def race(self) -> None:
        """Sends one request, or rival ones, to different nodes at the same moment."""
        writes = self._workload.rivals()
        if random.random() < 0.2:
            inquiry = self._here.write(self._workload.inquiry(), "pending")
            if inquiry.reply.get("result") and not inquiry.reply["declined"]:
                writes = self._workload.amendments(inquiry)
        waits = random.choices(["pending", "committed"], k=RACERS)
        with ThreadPoolExecutor(RACERS) as pool:
            list(pool.map(Connection.write, random.sample(self._racers, RACERS), writes, waits))

    def race_cancellation(self) -> None:
        """Cancels a request while it is on its way to another node, and then sends it again."""
        write = self._workload.any_write()
        first, second, third = random.sample(self._racers, RACERS)
        with ThreadPoolExecutor(1) as pool:
            sent = pool.submit(first.write, write, random.choice(["pending", "committed"]))
            second.cancel(request_id(write))
            third.look_up(request_id(write))
            third.write(write, "pending")
            sent.result()

    def look_up(self) -> None:
        if write := self._knowledge.some_write():
            ask = self._here.cancel if random.random() < 0.1 else self._here.look_up
            ask(request_id(write))

    def write_anonymously(self) -> None:
        wait = random.choice(["pending", "pending", "committed"])
        self._outsider.write(self._workload.tallies.anonymous(), wait, "tally")

    def write_late(self) -> None:
        self._outsider.write(self._workload.tallies.late(), "pending", "tally")

    def follow_payments(self) -> None:
        """Polls the payments between two banks, with a cursor from any node."""
        payer, payee = random.choices(self._workload.banks, k=2)
        position = self._cursors.get((payer, payee), {"past": "0.0"})
        arguments = {"payer": payer, "payee": payee, "follow": True}
        arguments |= {"cursor": position["cursor"]} if "cursor" in position else {}
        call = {"request_id": None, "op": "ledger.payments", "args": arguments}
        connection = random.choice([self._here, self._other])
        page = connection.write(call | {"past": position["past"]}, "committed", "payments")
        if page.reply.get("status") == "Committed":
            result = page.reply["result"]
            past = result["payments"][-1]["txid"] if result["payments"] else position["past"]
            self._cursors[payer, payee] = {"cursor": result["next"], "past": past}

    def back_up(self) -> None:
        Connection(self._context, self._here.node, self._context.cluster.admin()).back_up(
            self._workload.balances()
        )

    def transact(self) -> None:
        view = random.choice(["current", "current", "committed"])
        read = self._here.read(self._workload.transaction_read() | {"view": view})
        if read.ok:
            self._here.write(self._workload.transaction(read), "pending")

    def read_current(self) -> None:
        self._here.read(self._workload.any_read() | {"view": "current"})

    def read_linearizable(self) -> None:
        self._here.read(self._workload.any_read() | {"view": "linearizable"})

    def read_committed(self) -> None:
        draw = random.random()
        if draw < 0.7:
            self._here.read(self._workload.any_read() | {"view": "committed"})
        elif draw < 0.9:
            self._here.history(*self._workload.some_key())
        else:
            self._here.status()

    def read_version(self) -> None:
        view = random.choice(["current", "committed", "linearizable"])
        version = {random.choice(["at", "after"]): str(self._knowledge.some_id())}
        page = self._here.read(self._workload.any_read() | {"view": view} | version)
        if page.ok and page.reply.get("next"):
            self._other.read(next_page(page))

    def look_back(self) -> None:
        """Reads at a committed version of any age, and goes on to the next page elsewhere."""
        at, draw = str(self._knowledge.once_committed()), random.random()
        if draw < 0.3:
            key = self._workload.some_key()
            if older := self._here.history(*key, at).reply.get("next"):
                self._other.history(*key, older)
            return
        long_scan = self._workload.long_scan() | {"limit": 900}
        ask = long_scan if draw < 0.31 else self._workload.any_read()
        page = self._here.read(ask | {"view": "committed", "at": at})
        while page.ok and page.reply.get("next"):
            page = random.choice([self._here, self._other]).read(next_page(page))

    def audit(self) -> None:
        """Holds a pin and reads at it. The renewal after each read shows that the pin lived."""
        if not self._pin or not self._pin.ok or now() > self._pin.start + PIN_SECONDS:
            self._pin = self._here.pin(str(self._knowledge.just_committed()))
            return
        self._here.read(self._workload.any_read() | {"view": "committed"} | self._pin.ask)
        if not self._here.renew(self._pin).ok:
            self._pin = None

    def poll(self) -> None:
        self._here.tx(self._knowledge.some_id(), wait=random.random() < 0.05)

    def _ambush(self, ask: Callable[[TxId], object]) -> None:
        """Keeps a connection idle, to ask the moment a term ends or an ID turns Invalid. On a
        frozen leader the question then waits in the socket, and is the first thing it sees."""
        if now() > self._warm_until and self._here.status().ok:
            self._warm_until = now() + KEEP_WARM_SECONDS
        self._heard, suspect = self._knowledge.await_news(self._heard, 0.5)
        if suspect:
            ask(suspect)
            self._warm_until = 0

    def ambush_read(self) -> None:
        def ask(suspect: TxId) -> None:
            views = [{"view": "current"}, {"view": "linearizable"}, {"at": str(suspect)}]
            self._here.read(self._workload.any_read() | {"view": "current"} | random.choice(views))

        self._ambush(ask)

    def ambush_poll(self) -> None:
        self._ambush(self._here.tx)

    def ambush_write(self) -> None:
        def ask(suspect: TxId) -> None:
            write = self._knowledge.write_of.get(suspect) or self._workload.any_write()
            self._here.write(write, "pending")

        self._ambush(ask)

    def follow_feed(self) -> None:
        """Follows the feed for a few seconds. The next step resumes it, at times elsewhere."""
        self._feed(self._here if random.random() < 0.8 else self._other, seconds=5)

    def replay_feed(self) -> None:
        """Reads a little of the feed from any point of the past, and so from the log on disk."""
        self._feed_position = str(self._knowledge.once_committed())
        self._feed(self._here, seconds=2, transactions=50)

    def read_feed_across(self, after: TxId, through: TxId, deadline: float) -> None:
        self._feed_position = str(after)
        while self._feed_position and TxId.parse(self._feed_position) <= through:
            if now() > deadline:
                return
            self.follow_feed()

    def _feed(self, connection: Connection, seconds: float, transactions: float = inf) -> None:
        try:
            self._read_feed(connection, now() + seconds, transactions)
        except (*BROKEN, json.JSONDecodeError):
            pass  # The node has gone, perhaps in the middle of a line.
        finally:
            connection.close()

    def _read_feed(self, connection: Connection, until: float, enough: float) -> None:
        whole = random.random() < 0.5
        start, response = now(), connection.feed(self._feed_position, whole)
        transactions: list[Json] = []
        while now() < until and (line := response.readline()):
            page = json.loads(line)
            ask = {"after": self._feed_position, "whole": whole}
            if "error" in page:
                self._context.record.add(Op("feed", connection.node, start, now(), ask, 0, page))
                if page["error"] == "TOO_OLD":
                    self._feed_position = None
                return
            transactions += page["transactions"]
            done = len(transactions) >= enough
            if done or now() > start + FEED_JOIN_SECONDS:
                reply = {"transactions": transactions, "through": page["through"]}
                self._context.record.add(Op("feed", connection.node, start, now(), ask, 200, reply))
                start, transactions, self._feed_position = now(), [], page["through"]
            if done:
                return


def next_page(page: Op) -> Json:
    """Asks for the rest of a scan. `past` tells the checker where the last page ended."""
    ask = {name: value for name, value in page.ask.items() if name != "after"}
    rows = page.reply["rows"]
    past = decode(rows[-1]["key"]) if rows else ask.get("past", "")
    return ask | {"at": page.reply["as_of"], "next": page.reply["next"], "past": past}


# Each kind of client, and how many pauses it takes between steps.
KINDS: list[tuple[Callable[[Client], None], int]] = [
    (Client.write_pending, 2),
    (Client.write_and_read_back, 2),
    (Client.keep_reading_back, 1),
    (Client.write_committed, 2),
    (Client.duplicate, 3),
    (Client.write_many, 10),
    (Client.write_quietly, 8),
    (Client.race, 4),
    (Client.race_cancellation, 8),
    (Client.look_up, 3),
    (Client.write_anonymously, 1),
    (Client.write_late, 4),
    (Client.follow_payments, 10),
    (Client.transact, 3),
    (Client.read_current, 1),
    (Client.read_linearizable, 2),
    (Client.read_committed, 2),
    (Client.read_version, 2),
    (Client.look_back, 3),
    (Client.audit, 15),
    (Client.poll, 1),
    (Client.poll, 1),
    (Client.ambush_read, 1),
    (Client.ambush_read, 1),
    (Client.ambush_poll, 1),
    (Client.ambush_write, 1),
    (Client.follow_feed, 5),
    (Client.replay_feed, 100),
]
BACKUP_KIND = (Client.back_up, 150)
