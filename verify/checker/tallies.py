"""Promises about the writes that each add 1 to a counter of their own, which is read at the end."""

from bisect import bisect_left
from collections import defaultdict

from verify.checker.facts import COMMITTED, INVALID, Facts, shown
from verify.checker.rows import stored_rows
from verify.checker.verdict import Promise, Verdict
from verify.record import Op, TxId, counter

PROMISES = {
    "anonymous": Promise.NO_REQUEST_ID,
    "expiring": Promise.LATE_RESEND,
    "expired": Promise.LATE_RESEND,
    "submit": Promise.JAVA_HANDLE,
    "transact": Promise.JAVA_TRANSACT,
}


def check(facts: Facts, verdict: Verdict) -> None:
    counts: dict[str, tuple[int, TxId]] = {}
    for page in facts.of_kind["tallies"]:
        for (_, key), row in stored_rows(page):
            if count := counter(row["value"]):
                counts[key] = count, TxId.parse(row["version"])
    attempts: dict[str, list[Op]] = defaultdict(list)
    for op in facts.of_kind["tally"]:
        attempts[op.ask["id"]].append(op)
    for name, ops in attempts.items():
        _once(ops, *counts.get(name, (0, None)), facts, verdict)
    turns = {name: ops[0] for name, ops in attempts.items() if ops[0].ask["form"] == "transact"}
    taken = sorted(counts[name][1] for name in turns if name in counts)
    for op in turns.values():
        if op.ok:
            before = bisect_left(taken, shown(op))
            what = f"{before} others are ordered before it"
            verdict.require(Promise.JAVA_TRANSACT, op.reply["turn"] == before, what, op)


def _once(ops: list[Op], count: int, version: TxId | None, facts: Facts, verdict: Verdict) -> None:
    form = ops[0].ask["form"]
    promise, ids = PROMISES[form], [shown(op) for op in ops]
    committed = {txid for txid in ids if txid and facts.fate(txid) == COMMITTED}
    # The Java client may follow an attempt that had an ID with one that got no answer.
    void = all(
        op.refused or (txid and facts.fate(txid) == INVALID and (op.ok or not op.java))
        for op, txid in zip(ops, ids, strict=True)
    )
    holds = count <= (0 if void or form == "expired" else 1) and committed <= {version}
    tested = form != "expiring" or len(ops) > 1
    judge = verdict.expect if tested else verdict.require
    judge(promise, holds, f"it took effect {count} times, last at {version}", *ops)
