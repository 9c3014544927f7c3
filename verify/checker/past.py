"""Promises that compare what a node says with what was said before."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from verify.checker.effect import Key
from verify.checker.facts import Facts
from verify.checker.rows import stored_rows
from verify.checker.verdict import Promise, Verdict
from verify.record import ANY_NODE, Op, TxId, decode


def check(facts: Facts, verdict: Verdict) -> None:
    reads = [
        op
        for op in facts.of_kind["read"]
        if op.ask["view"] != "current" and "at" not in op.ask and op.node != ANY_NODE
    ]
    _never_back(reads, "as_of", verdict)
    _never_back(
        [s for s in facts.of_kind["node"] if s.reply.get("confirmed")], "committed", verdict
    )
    _same_bytes(facts, verdict)
    _pins(facts, verdict)
    for op in facts.of_kind["read"] + facts.of_kind["history"]:
        if "at" in op.ask and op.reply.get("error") == "TOO_OLD":
            holds = TxId.parse(op.ask["at"]).seqno < facts.horizon
            verdict.require(Promise.OLD_VERSIONS, holds, "no node has let it go", op)


def _never_back(ops: list[Op], field: str, verdict: Verdict) -> None:
    """`ops` are in the order in which they ended."""
    peaks: dict[str, list[tuple[TxId, Op]]] = defaultdict(list)
    for op in ops:
        if version := op.id_in_reply(field):
            mine = peaks[op.node]
            if ended := bisect_left(mine, op.start, key=lambda peak: peak[1].end):
                peak, earlier = mine[ended - 1]
                verdict.expect(Promise.NEVER_BACK, peak <= version, f"it had {peak}", earlier, op)
            if not mine or version > mine[-1][0]:
                mine.append((version, op))


def _pins(facts: Facts, verdict: Verdict) -> None:
    lives: dict[tuple[str, str], dict[object, list[Op]]] = defaultdict(lambda: defaultdict(list))
    for op in facts.of_kind["pin"]:
        if op.ok:
            verdict.require(Promise.PINS, op.reply["at"] == op.ask["at"], "another version", op)
            lives[op.node, op.ask["at"]][op.reply["pin_id"]].append(op)
    for op in facts.of_kind["read"]:
        for life in lives.get((op.node, op.ask.get("at", "")), {}).values():
            if life[0].end < op.start and op.end < life[-1].start:
                holds = op.reply.get("error") != "TOO_OLD"
                verdict.expect(Promise.PINS, holds, "it was let go", life[0], op, life[-1])


def _same_bytes(facts: Facts, verdict: Verdict) -> None:
    """Covers the values that the replay cannot predict, and those of undone versions."""
    seen: dict[tuple[Key, str], tuple[str, Op]] = {}
    for op in facts.ops:
        for key, version, value in _values(op) if op.ok else ():
            known, first = seen.setdefault((key, version), (value, op))
            if first is not op:
                what = f"{key} at {version} has two values"
                verdict.expect(Promise.SAME_BYTES, value == known, what, first, op)


def _values(op: Op) -> Iterator[tuple[Key, str, str]]:
    if op.kind == "read":
        for key, row in stored_rows(op):
            yield key, row["version"], row["value"]
    elif op.kind == "history":
        for change in op.reply["changes"]:
            if change["found"]:
                yield (op.ask["table"], op.ask["key"]), change["version"], change["value"]
    elif op.kind == "feed":
        for transaction in op.reply["transactions"]:
            for change in transaction["changes"]:
                if not change.get("deleted"):
                    key = (change["table"], decode(change["key"]))
                    yield key, transaction["txid"], change["value"]
