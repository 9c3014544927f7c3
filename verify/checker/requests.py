"""Promises about looking a request up, and cancelling it."""

from collections import defaultdict

from verify.checker.facts import COMMITTED, Facts, shown
from verify.checker.model import Model
from verify.checker.verdict import Promise, Verdict
from verify.checker.writes import LONG_READS, reads_again, right_result
from verify.record import CANCELLED, Op, TxId, request_id


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    by_id: dict[str, list[Op]] = defaultdict(list)
    for op in facts.ops:
        if op.kind in ("write", "cancel", "lookup"):
            by_id[request_id(op.ask)].append(op)
    for ops in by_id.values():
        outcomes = {txid: op for op in ops if (txid := shown(op)) and facts.fate(txid) == COMMITTED}
        _cancel(ops, outcomes, facts, verdict)
        for op in ops:
            if op.kind != "write":
                _answer(op, outcomes, facts, model, verdict)


def _cancel(ops: list[Op], outcomes: dict[TxId, Op], facts: Facts, verdict: Verdict) -> None:
    if not facts.cancellations & outcomes.keys():
        return
    evidence = outcomes.values()
    judge = verdict.expect if any(op.kind == "write" for op in ops) else verdict.require
    judge(Promise.CANCEL, len(outcomes) == 1, "it was cancelled, and has another ID", *evidence)
    asked = any(op.kind == "cancel" and not op.refused for op in ops)
    verdict.require(Promise.CANCEL, asked, "no cancellation was accepted", *evidence)
    for op in ops:
        if op.ok and shown(op) in facts.cancellations and op.reply["status"] == COMMITTED:
            holds = op.reply.get("cancelled") and op.reply["result"] == CANCELLED
            verdict.require(Promise.CANCEL, bool(holds), "it is not told of the cancellation", op)


def _answer(op: Op, outcomes: dict[TxId, Op], facts: Facts, model: Model, verdict: Verdict) -> None:
    """A look-up, or a cancellation that came too late, tells what the request's own replies do."""
    txid, first = shown(op), min(outcomes, default=None)
    if op.reply.get("error") == "NOT_FOUND":
        newest = facts.newest_committed(op.start)
        holds = not (first and newest and first <= newest[0])
        verdict.expect(Promise.LOOK_UP, holds, f"it misses {first}", op, *outcomes.values())
    elif op.reply.get("error") in ("TOO_OLD", "REQUEST_EXPIRED"):
        named = op.id_in_reply("txid") or op.id_in_reply("oldest_available")
        holds = _may_be_its_own(named, op, model) and (
            _ran_long(outcomes, model) or (named not in outcomes and _may_be_long(op, facts))
        )
        verdict.require(Promise.LOOK_UP, holds, "its ID has not expired, nor was it long", op)
    elif op.ok and txid not in outcomes:
        verdict.require(Promise.LOOK_UP, op.kind == "cancel", "it is not Committed", op)
    elif op.ok and txid and txid not in facts.cancellations:
        write = model.writes.get(txid)
        if write and request_id(write) == request_id(op.ask):
            holds = right_result(op, model.effects[txid])
        else:  # The reply to a call that was read again may have been lost.
            holds = _ran_long(outcomes, model) or (not write and _may_be_long(op, facts))
        verdict.expect(Promise.LOOK_UP, holds, "no attempt of the request ended so", op)


def _may_be_its_own(named: TxId | None, op: Op, model: Model) -> bool:
    """The refusal names the ID that the request ran as, which is no other request's."""
    write = model.writes.get(named) if named else None
    return named is not None and (not write or request_id(write) == request_id(op.ask))


def _ran_long(outcomes: dict[TxId, Op], model: Model) -> bool:
    """Whether the request only read, and gave a result that is too long to keep."""
    return any(reads_again(model.effects[i]) for i in outcomes if i in model.effects)


def _may_be_long(op: Op, facts: Facts) -> bool:
    """Whether it is about a call that only reads and that has an unanswered attempt."""
    return any(
        write.unknown and write.ask["op"] in LONG_READS
        for write in facts.of_kind["write"]
        if request_id(write.ask) == request_id(op.ask)
    )
