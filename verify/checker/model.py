"""The documented behaviour on one thread: the Committed requests, replayed in ID order."""

from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from typing import NamedTuple

from verify.checker.effect import OPAQUE, Effect, Key
from verify.checker.ledger import Books
from verify.record import (
    ACCOUNTS,
    HELD,
    HOLDS,
    PLAIN,
    Json,
    TxId,
    counter,
    decode,
    encode,
    of_counter,
)


class Row(NamedTuple):
    value: str | None
    version: TxId


def comparable(table: str, value: str | None) -> str | None:
    """It is not documented how a record is encoded, nor whether a held amount of 0 has a row."""
    if value is None or (table == HELD and counter(value) == 0):
        return None
    return OPAQUE if table in (HOLDS, ACCOUNTS) else value


class Model:
    def __init__(self, writes: dict[TxId, Json]) -> None:
        self.writes = writes
        self.rows: dict[Key, list[Row]] = defaultdict(list)
        self.effects: dict[TxId, Effect] = {}
        self.books = Books()
        self._keys: list[Key] = []
        self.order = sorted(writes, key=lambda txid: txid.seqno)
        for txid in self.order:
            self._apply(txid, writes[txid])

    def at(self, key: Key, seqno: int) -> Row | None:
        rows = self.rows.get(key, [])
        index = bisect_right(rows, seqno, key=lambda row: row.version.seqno)
        return rows[index - 1] if index and rows[index - 1].value is not None else None

    def keys_between(self, table: str, low: str, high: str) -> list[Key]:
        return self._keys[slice(*(bisect_left(self._keys, (table, key)) for key in (low, high)))]

    def payments_of(self, bank: str) -> list[TxId]:
        return [i for i, e in self.effects.items() if e.paying_bank == bank and not e.declines]

    def changes_something(self, key: Key, value: str | None, txid: TxId) -> bool:
        """Deleting what is absent may or may not be listed as a change."""
        return value is not None or self.at(key, txid.seqno - 1) is not None

    def _apply(self, txid: TxId, write: Json) -> None:
        op, arguments, effect = write["op"], write["args"], Effect()
        if op in ("put", "delete"):
            value = encode(arguments["value"]) if op == "put" else None
            effect.changes[PLAIN, arguments["key"]] = value
        elif op == "commit":
            self._commit(txid, arguments, effect)
        else:
            effect = self.books.call(op, arguments)
        changes = {} if effect.declines else effect.changes
        effect.changes = {
            key: value
            for key, raw in changes.items()
            if self.changes_something(key, value := comparable(key[0], raw), txid)
        }
        for key, value in effect.changes.items():
            if key not in self.rows:
                insort(self._keys, key)
            self.rows[key].append(Row(value, txid))
        self.effects[txid] = effect

    def _count(self, key: Key, txid: TxId) -> int:
        row = self.at(key, txid.seqno)
        return counter(row.value) if row and row.value else 0

    def _commit(self, txid: TxId, arguments: Json, effect: Effect) -> None:
        read = {
            (r["table"], decode(r["key"])): r.get("version") for r in arguments.get("reads", [])
        }
        for span in arguments.get("ranges", []):
            for key in self.keys_between(span["table"], decode(span["from"]), decode(span["to"])):
                read.setdefault(key, None)
        for key, version in read.items():
            row = self.at(key, txid.seqno)
            if version != (actual := str(row.version) if row else None):
                effect.stale.append(f"{key[1]} was read at {version}, but is at {actual}")
        for mutation in arguments["mutations"]:
            key = (mutation["table"], decode(mutation["key"]))
            if add := mutation.get("add"):
                total = self._count(key, txid) + add["delta"]
                effect.changes[key] = of_counter(total)
                if not add["min"] <= total <= add["max"]:
                    effect.declines.add("out_of_bounds")
            else:
                effect.changes[key] = mutation.get("put")
