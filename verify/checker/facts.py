"""What the record says about each ID: who showed it, what was reported, and its fate."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from verify.record import TRANSACTIONS, UNARY, Json, Op, TxId

PENDING, COMMITTED, INVALID = "Pending", "Committed", "Invalid"


def claims_committed(op: Op) -> bool:
    return op.kind == "history" or op.ask["view"] != "current" or bool(op.reply.get("committed"))


def reports(op: Op) -> Iterator[tuple[TxId, str]]:
    """Every status that a reply states. A version that is called committed counts as one."""
    if txid := op.id_in_reply("txid"):
        if op.ok:
            yield txid, op.reply["status"]
        elif op.reply.get("error") == "ROLLED_BACK":
            yield txid, INVALID
    if (as_of := op.id_in_reply("as_of")) and claims_committed(op):
        yield as_of, COMMITTED
    if op.ok and op.kind == "feed":
        for transaction in op.reply["transactions"]:
            yield TxId.parse(transaction["txid"]), COMMITTED
        yield TxId.parse(op.reply["through"]), COMMITTED
    if op.ok and op.kind == "node" and (committed := op.id_in_reply("committed")):
        yield committed, COMMITTED


def shown(op: Op) -> TxId | None:
    """The ID that a write was given, or the version that a read saw."""
    if op.kind in TRANSACTIONS:
        return None if op.refused else op.id_in_reply("txid")
    return op.id_in_reply("as_of")


class Facts:
    def __init__(self, ops: list[Op]) -> None:
        self.ops = sorted(ops, key=lambda op: op.end)
        self.of_kind: dict[str, list[Op]] = defaultdict(list)
        self.attempts: dict[str, list[Op]] = defaultdict(list)
        self.issued: dict[TxId, Op] = {}
        self.cancellations: set[TxId] = set()
        self.first: dict[str, dict[TxId, Op]] = {COMMITTED: {}, INVALID: {}}
        self._newest: list[tuple[float, TxId, Op]] = []
        self._last_committed: dict[int, TxId] = {}
        self._undone: dict[int, list[tuple[TxId, Op]]] = defaultdict(list)
        for op in self.ops:
            self._add(op)
        # Every node has kept every version from this sequence number on, by its own word.
        oldest = [op.id_in_reply("oldest_available") for op in self.of_kind["node"]]
        self.horizon = max((txid.seqno for txid in oldest if txid), default=0)

    def _add(self, op: Op) -> None:
        self.of_kind[op.kind].append(op)
        if op.kind == "write":
            self.attempts[op.ask["id"]].append(op)
        if version := shown(op):
            self.issued.setdefault(version, op)
            if op.reply.get("cancelled"):
                self.cancellations.add(version)
        for txid, status in reports(op):
            if status in self.first:
                self.first[status].setdefault(txid, op)
            if status == COMMITTED:
                last = self._last_committed.get(txid.term, txid)
                self._last_committed[txid.term] = max(last, txid)
                if not self._newest or txid.seqno > self._newest[-1][1].seqno:
                    self._newest.append((op.end, txid, op))
            elif status == INVALID:
                undone = self._undone[txid.term]
                if not undone or txid < undone[-1][0]:
                    undone.append((txid, op))

    def fate(self, txid: TxId) -> str:
        """Within a term, what precedes a Committed ID is Committed, and what follows an Invalid
        one is Invalid. The promise of one order checks that these never cross."""
        if txid.term in self._last_committed and txid <= self._last_committed[txid.term]:
            return COMMITTED
        return INVALID if self.undone_before(txid, float("inf")) else PENDING

    def undone_before(self, version: TxId, time: float) -> Op | None:
        """A report, ended before `time`, that this version or one that it builds on is Invalid."""
        undone = self._undone.get(version.term, [])
        return next((op for txid, op in undone if txid <= version and op.end < time), None)

    def newest_committed(self, time: float) -> tuple[TxId, Op] | None:
        index = bisect_left(self._newest, time, key=lambda entry: entry[0])
        return self._newest[index - 1][1:] if index else None

    def may_include(self, version: TxId, txid: TxId) -> bool:
        if version.term == txid.term:
            return version.seqno >= txid.seqno
        if version.term < txid.term or version.seqno <= txid.seqno:
            return False
        return self.fate(version) != COMMITTED or self.fate(txid) != INVALID

    def ids_of(self, request: str, fate: str) -> set[TxId]:
        """The IDs under which it ran, and so not that of its cancellation."""
        ids = {i for op in self.attempts[request] if (i := shown(op)) and self.fate(i) == fate}
        return ids - self.cancellations

    def committed_writes(self) -> dict[TxId, Json]:
        return {
            txid: attempts[0].ask
            for request, attempts in self.attempts.items()
            for txid in self.ids_of(request, COMMITTED)
        }

    def overview(self) -> Json:
        written = {txid for op in self.of_kind["write"] if (txid := shown(op))}
        fates = Counter(map(self.fate, written))
        return {
            "requests": len(self.ops) - len(self.of_kind["fault"]),
            "java_calls": sum(op.java for op in self.ops),
            "unary_calls": sum(UNARY in op.ask for op in self.ops),
            "terms": len({txid.term for txid in self.issued}),
            "committed": fates[COMMITTED],
            "invalid": fates[INVALID],
            "errors": dict(Counter(op.reply["error"] for op in self.ops if "error" in op.reply)),
        }
