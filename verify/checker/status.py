"""Promises about statuses and errors."""

from itertools import pairwise

from verify.checker.facts import COMMITTED, INVALID, PENDING, Facts, reports, shown
from verify.checker.rows import rows_of
from verify.checker.verdict import Promise, Verdict
from verify.record import ERRORS, NO_REPLY, TRANSACTIONS, Op, TxId


def check(facts: Facts, verdict: Verdict) -> None:
    _one_order(facts, verdict)
    _invalid_is_gone(facts, verdict)
    for op in facts.ops:
        _forward(op, facts, verdict)
        if op.http not in (200, NO_REPLY):
            known = ERRORS.get(op.reply.get("error", "")) == op.http
            if op.reply.get("error") == "REQUEST_EXPIRED":
                # That of a cancel is judged with the look-ups.
                known &= op.ask.get("form") in ("expiring", "expired") or op.kind == "cancel"
            known |= op.kind == "prying" and op.http == 403
            verdict.expect(Promise.CLEAR_ERRORS, known, "an error that it should not get", op)
    for op in facts.of_kind["tx"]:
        issue = facts.issued.get(TxId.parse(op.ask["txid"]))
        if issue and issue.end < op.start and op.http != NO_REPLY:
            verdict.expect(Promise.ISSUED_IS_KNOWN, op.http != 404, "called not issued", issue, op)
    for txid, op in facts.issued.items():
        verdict.expect(Promise.FINALITY, facts.fate(txid) != PENDING, f"{txid} is not final", op)


def _forward(op: Op, facts: Facts, verdict: Verdict) -> None:
    for txid, status in reports(op):
        verdict.require(
            Promise.STATUS_FORWARD, status in (PENDING, COMMITTED, INVALID), "a fourth status", op
        )
        for final, firsts in facts.first.items():
            first = firsts.get(txid)
            if first is None:
                continue
            what = f"{txid} was {final}, then {status}"
            if first.end < op.start and op.kind in ("tx", *TRANSACTIONS):
                verdict.expect(Promise.STATUS_FORWARD, status == final, what, first, op)
            if final == COMMITTED:
                newest = facts.newest_committed(op.start)
                outlived = first.end < op.start and newest and newest[0].term > txid.term
                judge = verdict.expect if outlived else verdict.require
                judge(Promise.COMMITTED_FOR_GOOD, status != INVALID, what, first, op)


def _one_order(facts: Facts, verdict: Verdict) -> None:
    committed = facts.first[COMMITTED]
    for earlier, later in pairwise(sorted(committed)):
        what = f"{earlier} and {later} are both Committed"
        holds = earlier.seqno < later.seqno
        verdict.expect(Promise.ONE_ORDER, holds, what, committed[earlier], committed[later])
    for txid, op in facts.first[INVALID].items():
        what = f"{txid} is Invalid, but a version that builds on it is Committed"
        verdict.expect(Promise.ONE_ORDER, facts.fate(txid) == INVALID, what, op)


def _invalid_is_gone(facts: Facts, verdict: Verdict) -> None:
    """Counts a request if it names an Invalid ID, or if the last version that its node had shown
    was by then reported Invalid: those are the moments at which a node could get it wrong."""
    last_shown: dict[str, TxId] = {}
    for op in facts.ops:
        if op.kind not in ("read", "write", "history") or op.http == NO_REPLY:
            continue
        version = shown(op)
        visible = [row.version for row in rows_of(op).values()] if op.kind == "read" else []
        if version and (op.kind != "write" or (op.ok and op.reply["status"] != INVALID)):
            visible.append(version)
        named = [TxId.parse(op.ask[name]) for name in ("at", "after") if name in op.ask]
        risks = [*named, last_shown.get(op.node, TxId(0, 0))]
        if any(facts.undone_before(txid, op.start) for txid in risks):
            verdict.exercised[Promise.INVALID_GONE] += 1
        for txid in visible:
            if report := facts.undone_before(txid, op.start):
                verdict.require(Promise.INVALID_GONE, False, f"{txid} is shown again", report, op)
        if op.reply.get("status") == INVALID:
            verdict.require(
                Promise.INVALID_GONE, op.reply.get("result") is None, "it has a result", op
            )
        if version:
            last_shown[op.node] = max(version, last_shown.get(op.node, version))
