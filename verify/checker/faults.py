"""Promises about whole nodes. Three of them can be judged only if the record lists its faults."""

from collections import defaultdict
from collections.abc import Iterator

from verify.checker.facts import COMMITTED, Facts, shown
from verify.checker.verdict import Promise, Verdict
from verify.record import Op, TxId, request_id

WATCHED_SECONDS = 60


def check(nodes: list[str], facts: Facts, verdict: Verdict) -> None:
    for fault in facts.of_kind["fault"]:
        _no_majority(fault, facts, verdict)
        _lost_disk(fault, facts, verdict)
        _lost_majority(fault, facts, verdict)
        started = "would_not_start" not in fault.ask
        verdict.require(Promise.LOST_DISK, started, "it needs an operator to start", fault)
    answered = {op.node for op in facts.of_kind["read"] if op.ok and op.ask.get("final")}
    for node in nodes:
        verdict.require(Promise.REPLICAS_AGREE, node in answered, f"{node} gave no last read")
    digests = [op for op in facts.of_kind["digest"] if op.ok]
    for op in digests:
        holds = op.reply["digest"] == digests[0].reply["digest"]
        verdict.expect(Promise.REPLICAS_AGREE, holds, "their digests differ", digests[0], op)


def _no_majority(fault: Op, facts: Facts, verdict: Verdict) -> None:
    """A transaction that began during the fault must not be Committed before its end, if only nodes
    without a majority were asked for it, or if one of them led its term."""
    cut_off = fault.ask.get("no_majority", [])
    if not cut_off:
        return
    origins = [
        (asked, txids)
        for asked, txids in _origins(facts, fault.end)
        if asked and all(op.start > fault.start for op in asked)
    ]
    terms = _terms_led(fault, {txid for _, txids in origins for txid in txids}, facts)
    for asked, txids in origins:
        stranded = all(op.node in cut_off for op in asked)
        suspects = [txid for txid in txids if stranded or txid.term in terms]
        if stranded or suspects:
            firsts = [facts.first[COMMITTED].get(txid) for txid in suspects]
            early = [op for op in firsts if op and op.end < fault.end]
            verdict.expect(
                Promise.NO_MAJORITY, not early, "it was Committed", fault, *asked, *early
            )


def _terms_led(fault: Op, begun: set[TxId], facts: Facts) -> set[int]:
    """The terms of the cut-off nodes: by their own word, or as they gave out an ID that had `begun`
    during the fault, and so cannot have come from the others."""
    cut_off = fault.ask["no_majority"]
    said = {
        op.reply["term"]
        for op in facts.of_kind["node"]
        if op.node in cut_off and op.reply.get("role") == "leader"
    }
    given = {
        shown(op)
        for op in facts.of_kind["write"] + facts.of_kind["cancel"]
        if op.node in cut_off and op.end < fault.end
    }
    return said | {txid.term for txid in begun if txid in given}


def _origins(facts: Facts, until: float) -> Iterator[tuple[list[Op], set[TxId]]]:
    """The calls that asked for a transaction before that time, and the IDs that they may have
    caused. A write may be told the ID of its cancellation, and the reverse, without causing it."""
    cancels: dict[str, list[Op]] = defaultdict(list)
    for op in facts.of_kind["cancel"]:
        cancels[request_id(op.ask)].append(op)
    told: dict[str, set[TxId]] = defaultdict(set)
    for op in facts.of_kind["write"] + facts.of_kind["cancel"]:
        if (txid := shown(op)) in facts.cancellations:
            told[request_id(op.ask)].add(txid)
    for writes in facts.attempts.values():
        txids = {txid for op in writes if (txid := shown(op))} - facts.cancellations
        yield [op for op in writes if op.start < until], txids
    for request, ops in cancels.items():
        yield [op for op in ops if op.start < until], told[request]


def _lost_majority(fault: Op, facts: Facts, verdict: Verdict) -> None:
    for op in facts.of_kind["read"] if fault.ask.get("lost_majority") else ():
        during = fault.start < op.start and op.end < fault.end
        if during and op.ask["view"] == "linearizable" and "at" not in op.ask:
            verdict.expect(Promise.LOST_MAJORITY, not shown(op), "it did not wait", fault, op)


def _lost_disk(fault: Op, facts: Facts, verdict: Verdict) -> None:
    nodes, newest = fault.ask.get("lost_disk"), facts.newest_committed(fault.start)
    if not nodes or not newest:
        return
    for op in facts.of_kind["read"]:
        if op.node in nodes and op.start > fault.start and "at" not in op.ask:
            as_of = shown(op)
            holds = as_of is None or facts.may_include(as_of, newest[0])
            judge = verdict.expect if op.start < fault.start + WATCHED_SECONDS else verdict.require
            judge(Promise.LOST_DISK, holds, f"it answers without {newest[0]}", fault, op)
