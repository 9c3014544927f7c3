"""Promises about writes, their results and their duplicates."""

import json
from collections import Counter, defaultdict
from itertools import pairwise

from verify.checker.effect import Effect, Key
from verify.checker.facts import COMMITTED, INVALID, Facts, shown
from verify.checker.model import Model
from verify.checker.rows import rows_of
from verify.checker.verdict import Promise, Verdict
from verify.record import (
    ANY_NODE,
    CANCELLED,
    CONCLUSIVE,
    PAYMENTS,
    Json,
    Op,
    TxId,
    bank_of,
    decode,
    request_id,
)

# A longer result of a call that only read is not kept. The limit is 1 KiB, of fields that the
# replay does not all know.
KEPT_RESULT_BYTES = 900
LONG_READS = ("ledger.account", "ledger.holds")


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    owners: dict[TxId, Op] = {}
    for op in facts.of_kind["write"]:
        if txid := shown(op):
            owner = owners.setdefault(txid, op)
            holds = owner.ask["id"] == op.ask["id"]
            if txid in facts.cancellations or facts.fate(txid) == INVALID:
                holds = request_id(owner.ask) == request_id(op.ask)
            judge = verdict.expect if owner is op else verdict.require
            judge(Promise.UNIQUE_IDS, holds, f"{txid} names two requests", owner, op)
    visible = {row.value for op in facts.of_kind["read"] for row in rows_of(op).values()}
    values = {decode(value) for value in visible if value and len(value) > 1}
    raced = _raced(owners, model)
    for request, attempts in facts.attempts.items():
        committed = facts.ids_of(request, COMMITTED)
        for txid in committed:
            promise = Promise.RACING_PROCEDURES if txid in raced else Promise.SERIALIZABLE
            _serializable(promise, txid, attempts, model.effects[txid], facts, verdict)
        if not any(reads_again(model.effects[txid]) for txid in committed):
            _once(committed, attempts, verdict)
        _refused(attempts, values, facts, verdict)
        _retried(attempts, facts, verdict)
        if any(op.unknown for op in attempts):
            ended = any((i := shown(op)) and facts.fate(i) == COMMITTED for op in attempts)
            holds = ended or attempts[-1].reply.get("error") in CONCLUSIVE
            verdict.expect(Promise.FINALITY, holds, "its fate was never learned", attempts[-1])
    _reused(facts, verdict)
    _payment_records(facts, model, verdict)


def _raced(first_replies: dict[TxId, Op], model: Model) -> set[TxId]:
    """The calls that were under way while another, sent to another node, changed one of their
    keys. A follower that ran them could have seen the key as it was before."""
    raced, last_writer = set(), dict[Key, Op]()
    for txid in model.order:
        op = first_replies[txid]
        for key in model.effects[txid].changes if op.ask["op"].startswith("ledger.") else ():
            if key in last_writer and _at_once_apart(last_writer[key], op):
                raced.add(txid)
            last_writer[key] = op
    return raced


def _at_once_apart(one: Op, other: Op) -> bool:
    apart = one.node != other.node and ANY_NODE not in (one.node, other.node)
    return apart and one.start < other.end and other.start < one.end


def reads_again(effect: Effect) -> bool:
    return not effect.changes and len(json.dumps(effect.result)) > KEPT_RESULT_BYTES


def right_result(op: Op, effect: Effect) -> bool:
    return right_outcome(op.reply, effect)


def right_outcome(reply: Json, effect: Effect) -> bool:
    result = dict(reply.get("result") or {})
    if "positions" in result:  # One that is back at nothing may or may not be listed.
        result["positions"] = {name: net for name, net in result["positions"].items() if net}
    if effect.declines:
        return bool(reply["declined"]) and result.get("declined") in effect.declines
    return not reply["declined"] and effect.result.items() <= result.items()


def _serializable(
    promise: Promise, txid: TxId, attempts: list[Op], effect: Effect, facts: Facts, verdict: Verdict
) -> None:
    answered = [op for op in attempts if op.ok and shown(op) == txid]
    verdict.expect(promise, not effect.stale, "; ".join(effect.stale), *answered[:1])
    for op in answered:
        what = f"in ID order it gives {effect.declines or effect.result or 'success'}"
        if effect.declines and op is not answered[0]:
            verdict.expect(Promise.DECLINE_STANDS, right_result(op, effect), what, op)
        else:
            verdict.require(promise, right_result(op, effect), what, op)
    if newest := facts.newest_committed(min(op.start for op in attempts)):
        what = f"it is ordered before {newest[0]}, which was Committed before it was sent"
        verdict.require(promise, txid > newest[0], what, newest[1], *answered[:1])


def _once(committed: set[TxId], attempts: list[Op], verdict: Verdict) -> None:
    if len(attempts) > 1:
        evidence = [op for op in attempts if shown(op) in committed]
        racing = any(_at_once_apart(*pair) for pair in pairwise(attempts))
        promise = Promise.RACING_DUPLICATES if racing else Promise.ONCE
        verdict.expect(promise, len(committed) <= 1, "it took effect twice", *evidence)
        originals = [op for op in evidence if op.ok and not op.reply["duplicate"]]
        verdict.require(promise, len(originals) <= 1, "two are called the first", *originals)


def _reused(facts: Facts, verdict: Verdict) -> None:
    """Of different requests under one ID only one takes effect, and no other is refused for it."""
    carriers: dict[str, list[str]] = defaultdict(list)
    for name, attempts in facts.attempts.items():
        carriers[request_id(attempts[0].ask)].append(name)
    for names in carriers.values():
        attempts = [op for name in names for op in facts.attempts[name]]
        if len(names) > 1:
            winners = [name for name in names if facts.ids_of(name, COMMITTED)]
            verdict.expect(Promise.REUSED_ID, len(winners) <= 1, "both took effect", *attempts)
        else:
            wronged = [op for op in attempts if op.reply.get("error") == "REQUEST_ID_REUSED"]
            verdict.require(Promise.REUSED_ID, not wronged, "nothing else had its ID", *wronged)


def _refused(attempts: list[Op], values: set[str], facts: Facts, verdict: Verdict) -> None:
    """A refused write that took effect would also put the replay out of step with every read."""
    if not any(op.refused for op in attempts):
        return
    live = [op for op in attempts if not op.refused and not met_a_cancellation(op, facts)]
    holds = not live or not all(map(_ran_nothing, live))
    if not live:
        arguments = attempts[0].ask["args"]
        puts = [
            decode(change["put"]) for change in arguments.get("mutations", []) if "put" in change
        ]
        holds = values.isdisjoint([arguments.get("value"), *puts])
    verdict.expect(Promise.REFUSED_NO_EFFECT, holds, "a refused attempt took effect", *attempts)


def _ran_nothing(op: Op) -> bool:
    """A call of the Java client may be told `duplicate` of its own earlier attempt."""
    return bool(op.reply.get("duplicate")) and not op.java


def met_a_cancellation(op: Op, facts: Facts) -> bool:
    """One that was then undone is never called `cancelled`, and its sender may never hear its ID.
    A Pending reply gives it as the reason to decline, and an Invalid one has no result."""
    txid = shown(op)
    if txid in facts.cancellations:
        return True
    return (
        txid is not None
        and _ran_nothing(op)
        and facts.fate(txid) == INVALID
        and (op.reply.get("status") == INVALID or op.reply.get("result") == CANCELLED)
        and any(
            request_id(cancel.ask) == request_id(op.ask)
            and not cancel.refused
            and cancel.start < op.end
            for cancel in facts.of_kind["cancel"]
        )
    )


def _retried(attempts: list[Op], facts: Facts, verdict: Verdict) -> None:
    undone = {
        txid: report
        for op in attempts
        if (txid := shown(op)) and (report := facts.first[INVALID].get(txid))
    }
    for txid, report in undone.items():
        for op in attempts:
            if op.ok and op.start > report.end:
                what = f"it is tied to {txid}"
                verdict.expect(Promise.RETRY_AFTER_INVALID, shown(op) != txid, what, report, op)


def _payment_records(facts: Facts, model: Model, verdict: Verdict) -> None:
    """Each node's last listing has one row for each payment in the replay, and no other."""
    pages: dict[tuple[str, str, str], list[Op]] = defaultdict(list)
    for op in facts.of_kind["read"]:
        if op.ok and op.ask.get("range", [""])[0] == PAYMENTS:
            pages[op.node, bank_of(op.ask["range"][1]), op.reply["as_of"]].append(op)
    for (node, bank, _), listing in pages.items():
        if not listing[-1].reply.get("next"):
            rows = Counter(TxId.parse(row["version"]) for op in listing for row in op.reply["rows"])
            expected = Counter(model.payments_of(bank))
            wrong = sorted((rows - expected) + (expected - rows))
            what = f"{node} has a missing or extra payment record at {list(map(str, wrong))}"
            verdict.expect(Promise.ONCE, not wrong, what)
