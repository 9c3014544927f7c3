"""Promises about the feed, a key's history and the listing of payments."""

from bisect import bisect_right
from collections import defaultdict

from verify.checker.effect import Key
from verify.checker.facts import COMMITTED, Facts, shown
from verify.checker.model import Model, Row, comparable
from verify.checker.verdict import Promise, Verdict
from verify.checker.writes import LONG_READS, right_outcome
from verify.record import MODELLED, Json, Op, TxId, decode, request_id


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    for op in facts.of_kind["feed"]:
        if op.ok and op.ask["after"]:
            _feed(op, model, verdict)
            if not op.java:
                _outcomes(op, facts, model, verdict)
    for op in facts.of_kind["history"]:
        if op.ok:
            _history(op, facts, model, verdict)
    _payments(facts, model, verdict)


def _changes(transaction: Json, model: Model) -> dict[Key, str | None]:
    changes = {}
    for change in transaction["changes"]:
        key = (change["table"], decode(change["key"]))
        if key[0] not in MODELLED:
            continue
        value = None if change.get("deleted") else comparable(key[0], change["value"])
        if model.changes_something(key, value, TxId.parse(transaction["txid"])):
            changes[key] = value
    return changes


def _between(ids: list[TxId], after: TxId, through: TxId) -> list[TxId]:
    return ids[bisect_right(ids, after) : bisect_right(ids, through)]


def _feed(op: Op, model: Model, verdict: Verdict) -> None:
    after, through = TxId.parse(op.ask["after"]), TxId.parse(op.reply["through"])
    span = _between(model.order, after, through)
    expected = [(txid, changes) for txid in span if (changes := model.effects[txid].changes)]
    actual = [
        (TxId.parse(transaction["txid"]), changes)
        for transaction in op.reply["transactions"]
        if (changes := _changes(transaction, model))
    ]
    holds = actual == expected and after <= through
    missing = [] if holds else [entry for entry in expected if entry not in actual]
    extra = [] if holds else [entry for entry in actual if entry not in expected]
    judge = verdict.expect if expected else verdict.require
    judge(Promise.FEED, holds, f"out of order, or missing {missing[:1]}, or extra {extra[:1]}", op)


def _outcomes(op: Op, facts: Facts, model: Model, verdict: Verdict) -> None:
    listed = {TxId.parse(entry["txid"]): entry for entry in op.reply["transactions"]}
    after, through = TxId.parse(op.ask["after"]), TxId.parse(op.reply["through"])
    for txid in _between(model.order, after, through):
        write, effect, entry = model.writes[txid], model.effects[txid], listed.get(txid)
        if not entry:
            holds = not (op.ask.get("whole") and effect.declines)
        elif not write.get("caller"):
            holds = not entry.keys() & {"caller", "request_id", "outcome"}
        else:
            # A call that is read again is a new transaction, which does not carry the request ID.
            again = write["op"] in LONG_READS and len(facts.attempts[write["id"]]) > 1
            holds = (
                entry.get("caller") == write["caller"]
                and entry.get("request_id", again and request_id(write)) == request_id(write)
                and entry.get("procedure") == (write["op"] if "." in write["op"] else None)
                and "outcome" in entry
                and right_outcome(entry["outcome"], effect)
            )
        judge = verdict.expect if entry else verdict.require
        judge(Promise.FEED_OUTCOMES, holds, "" if holds else f"{write} is given as {entry}", op)


def _payments(facts: Facts, model: Model, verdict: Verdict) -> None:
    paid: dict[tuple[str, str], list[TxId]] = defaultdict(list)
    for txid, effect in model.effects.items():
        if not effect.declines:
            paid[effect.paying_bank, effect.paid_bank].append(txid)
    for op in facts.of_kind["payments"]:
        if op.reply.get("status") == COMMITTED and (txid := shown(op)):
            banks, result = (op.ask["args"]["payer"], op.ask["args"]["payee"]), op.reply["result"]
            due = _between(paid[banks], TxId.parse(op.ask["past"]), txid)
            listed = [TxId.parse(payment["txid"]) for payment in result["payments"]]
            # A page may also end early for its size.
            holds = listed == (due[: len(listed) or 1] if result["more"] else due)
            judge = verdict.expect if due else verdict.require
            judge(Promise.PAYMENTS_CURSOR, holds, f"it should list {list(map(str, due[:9]))}", op)


def _history(op: Op, facts: Facts, model: Model, verdict: Verdict) -> None:
    key, as_of = (op.ask["table"], op.ask["key"]), TxId.parse(op.reply["as_of"])
    listed = [
        Row(
            comparable(key[0], change["value"]) if change["found"] else None,
            TxId.parse(change["version"]),
        )
        for change in op.reply["changes"]
    ]
    actual = [row for row in listed if model.changes_something(key, row.value, row.version)]
    rows = model.rows.get(key, [])
    end = bisect_right(rows, as_of, key=lambda row: row.version)
    expected = rows[max(0, end - len(actual)) : end][::-1]
    holds = actual == expected and (bool(listed) or model.at(key, as_of.seqno) is None)
    verdict.expect(Promise.HISTORY, holds, f"it should begin {expected or rows[:end][-1:]}", op)
    if "at" in op.ask:
        verdict.require(Promise.HISTORY, str(as_of) == op.ask["at"], "another version", op)
    if (left := end - len(actual)) > 0:
        older, next_at = rows[left - 1].version, op.id_in_reply("next")
        reached = older <= next_at < listed[-1].version if next_at and listed else False
        holds = reached or (not next_at and older.seqno <= facts.horizon)
        verdict.require(Promise.HISTORY, holds, f"it does not go on to {older}", op)
