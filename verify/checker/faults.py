"""Promises about whole nodes. Three of them can be judged only if the record lists its faults."""

from verify.checker.facts import COMMITTED, Facts, shown
from verify.checker.verdict import Promise, Verdict
from verify.record import Op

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
    cut_off = fault.ask.get("no_majority", [])
    for attempts in facts.attempts.values() if cut_off else ():
        sent = [op for op in attempts if op.start < fault.end]
        if sent and all(op.node in cut_off and op.start > fault.start for op in sent):
            firsts = [facts.first[COMMITTED].get(txid) for op in sent if (txid := shown(op))]
            early = [op for op in firsts if op and op.end < fault.end]
            verdict.expect(Promise.NO_MAJORITY, not early, "it was Committed", fault, *early)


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
