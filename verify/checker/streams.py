"""Promises about the feed and a key's history."""

from bisect import bisect_right

from verify.checker.effect import Key
from verify.checker.facts import Facts
from verify.checker.model import Model, Row, comparable
from verify.checker.verdict import Promise, Verdict
from verify.record import Json, Op, TxId, decode


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    for op in facts.of_kind["feed"]:
        if op.ok and op.ask["after"]:
            _feed(op, model, verdict)
    for op in facts.of_kind["history"]:
        if op.ok:
            _history(op, facts, model, verdict)


def _changes(transaction: Json, model: Model) -> dict[Key, str | None]:
    changes = {}
    for change in transaction["changes"]:
        key = (change["table"], decode(change["key"]))
        value = None if change.get("deleted") else comparable(key[0], change["value"])
        if model.changes_something(key, value, TxId.parse(transaction["txid"])):
            changes[key] = value
    return changes


def _feed(op: Op, model: Model, verdict: Verdict) -> None:
    after, through = TxId.parse(op.ask["after"]), TxId.parse(op.reply["through"])
    span = model.order[bisect_right(model.order, after) : bisect_right(model.order, through)]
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
