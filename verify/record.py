"""The record: gzipped JSON, a header line and then one line for each request and its reply."""

import base64
import gzip
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]

FORMAT = 2
PLAIN = "verify"
ACCOUNTS = "l.acc"
AVAILABLE = "l.av"
HELD = "l.hd"
HOLDS = "l.ho"
PAYMENTS = "l.pa"
POSITIONS = "l.po"
TALLIES = "verify-tallies"
MODELLED = (PLAIN, ACCOUNTS, AVAILABLE, HELD, HOLDS)
CURRENCY = "VFY"
NO_REPLY = 0
JAVA = "java"
UNARY = "unary"
GATEWAY = "gateway"
ANY_NODE = "any"
CANCELLED = {"declined": "request_cancelled"}

# The errors that a well-formed, permitted request can get.
ERRORS = {
    "NOT_FOUND": 404,
    "CONFLICT": 409,
    "ROLLED_BACK": 409,
    "TOO_OLD": 410,
    "REQUEST_ID_REUSED": 422,
    "REQUEST_EXPIRED": 422,
    "OVERLOADED": 429,
    "UNAVAILABLE": 503,
    "UNKNOWN": 504,
}
# The refusals of a resend which show that no attempt of it has taken effect.
CONCLUSIVE = ("CONFLICT", "REQUEST_ID_REUSED")
# The kinds of exchange whose reply names the transaction that a request became.
TRANSACTIONS = ("write", "cancel", "lookup", "tally", "payments")


class TxId(NamedTuple):
    term: int
    seqno: int

    @staticmethod
    def parse(text: str) -> "TxId":
        term, seqno = text.split(".")
        return TxId(int(term), int(seqno))

    def __str__(self) -> str:
        return f"{self.term}.{self.seqno}"


@dataclass(slots=True)
class Op:
    """One exchange. `start` is before its first byte is sent and `end` after its last is read.

    By `kind`, `ask` holds:

    - write: id, which names it, op, args, wait, request_id?, and caller if it is the member
    - lookup, cancel: request_id
    - tally: as a write, and form; id is the key of the counter that it adds 1 to
    - tallies: as a read, of those counters at the end
    - payments: as a write, and past, the ID of the last payment before its cursor
    - setup: as a write, which the member never sees
    - day: as a write, of the operator or else `by_bank`; day_query: as a query, by that bank
    - read: via, either keys [[table, key]] or range [table, from, to], view, at?, after?, limit?,
      payee for an index read, books if the keys are all that money moves between, and backup if
      they were found in one
    - query: query, args, view, and past if it goes on from a cursor
    - prying: as a query, by a bank that may not ask it
    - waiting, lapsed: as a query, of the holds that were left to lapse and of how they ended
    - traffic: caller; the reply has the names of the `identities` whose counts it was shown
    - history: table, key, at?
    - tx: txid, wait?
    - feed: after, and whole if it names no tables; the reply is consecutive pages, joined
    - pin: at, and pin_id to renew it
    - digest: at
    - node: nothing
    - head: nothing; receipt: of, an ID. Their replies are as `recorder.proofs` reduces them
    - restore: to, the ID; it lasts from the old cluster's end until the new one answers
    - fate: txid, an ID of the old cluster, whose status the new one is asked
    - fault: name, and `no_majority`, `lost_disk`, `lost_majority` or `would_not_start`: the nodes
      so afflicted from start to end; `old_disk`: those of `lost_disk` that have an earlier copy

    `final` is set on what is asked after the writes have stopped and all faults have ended.
    `java` is set on a call of the Java client, which may make many attempts. Then `connection`
    numbers the client, and `node` is `any` unless it knows only one.
    `unary` is set on a plain gRPC call, and `gateway`, with `java`, on a request to the gateway.
    """

    kind: str
    node: str
    start: float
    end: float
    ask: Json
    http: int = 200
    reply: Json = field(default_factory=dict)
    connection: int = 0

    @property
    def ok(self) -> bool:
        return self.http == 200

    @property
    def java(self) -> bool:
        return JAVA in self.ask

    @property
    def refused(self) -> bool:
        return self.reply.get("outcome") == "refused"

    @property
    def unknown(self) -> bool:
        return not self.ok and not self.refused

    def id_in_reply(self, name: str) -> TxId | None:
        return TxId.parse(self.reply[name]) if self.reply.get(name) else None

    def to_line(self) -> str:
        return json.dumps([getattr(self, name) for name in self.__slots__], separators=(",", ":"))

    def __str__(self) -> str:
        return (
            f"[{self.start:.4f}, {self.end:.4f}] {self.node} #{self.connection} {self.kind} "
            f"{json.dumps(self.ask)} -> {self.http} {json.dumps(self.reply)}"
        )


class RecordWriter:
    """Appends to a record from any thread. `elapsed` is the present time on the record's clock.

    Whoever needs the exchanges again sets `copy` to a list.
    """

    def __init__(self, path: Path, nodes: list[str], elapsed: float = 0) -> None:
        self._lock = threading.Lock()
        self.copy: list[Op] | None = None
        self._file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115
        header = {"format": FORMAT, "nodes": nodes, "unix_time_at_zero": time.time() - elapsed}
        self._file.write(json.dumps(header) + "\n")

    def add(self, op: Op) -> None:
        line = op.to_line() + "\n"
        with self._lock:
            self._file.write(line)
            if self.copy is not None:
                self.copy.append(op)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def load(path: Path) -> tuple[list[str], list[Op]]:
    """Returns the cluster's nodes and the exchanges."""
    with gzip.open(path, "rt") as lines:
        header = json.loads(next(lines))
        if header.get("format") != FORMAT:
            raise ValueError(f"{path} has format {header.get('format')}, not {FORMAT}")
        return header["nodes"], [Op(*json.loads(line)) for line in lines]


def request_id(write: Json) -> str:
    return write["request_id"] if "request_id" in write else write["id"]


def bank_of(name: str) -> str:
    return name.split("/")[0]


def encode(text: str) -> str:
    return base64.b64encode(text.encode("latin-1")).decode()


def decode(text: str) -> str:
    return base64.b64decode(text).decode("latin-1")


def counter(value: str) -> int:
    return int.from_bytes(base64.b64decode(value), "big", signed=True)


def of_counter(number: int) -> str:
    return base64.b64encode(number.to_bytes(8, "big", signed=True)).decode()
