"""Promises about the ledger's queries, each compared with the replay at the version it names."""

from collections.abc import Callable

from verify.checker.facts import COMMITTED, Facts
from verify.checker.model import Model
from verify.checker.verdict import Promise, Verdict
from verify.record import AVAILABLE, CURRENCY, HELD, HOLDS, Json, Op, TxId, counter

ENDINGS = {"ledger.capture": "captured", "ledger.release": "released"}


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    for op in facts.of_kind["query"]:
        if (as_of := op.id_in_reply("as_of")) and facts.fate(as_of) == COMMITTED:
            promise, agrees = JUDGES[op.ask["query"]]
            holds = not op.reply["declined"] and agrees(op, as_of, model)
            verdict.expect(promise, holds, "the replay gives another answer", op)
    for op in facts.of_kind["prying"]:
        if op.ok or op.reply.get("error") == "FORBIDDEN":
            verdict.expect(Promise.MEMBERS_APART, not op.ok, "a stranger was answered", op)
    for op in facts.of_kind["traffic"]:
        if op.ok:
            holds = set(op.reply["identities"]) <= {op.ask["caller"]}
            verdict.expect(Promise.MEMBERS_APART, holds, "it is shown another's traffic", op)
    _lapses(facts, verdict)


def _count(model: Model, table: str, account: str, at: TxId) -> int:
    row = model.at((table, f"{account},{CURRENCY}"), at.seqno)
    return counter(row.value) if row and row.value else 0


def _since_cursor(op: Op, as_of: TxId, model: Model) -> list[TxId]:
    past = TxId.parse(op.ask["past"]).seqno
    return [i for i in model.order if past < i.seqno <= as_of.seqno and _took_effect(i, model)]


def _took_effect(txid: TxId, model: Model) -> bool:
    return not model.effects[txid].declines


def _is_next(page: list[Json], due: list[Json], op: Op, model: Model) -> bool:
    """A cursor that follows a transaction outside the history must have been refused."""
    past = TxId.parse(op.ask["past"])
    expected = due[: len(page)] if op.reply["result"]["more"] else due
    return page == expected and (past.seqno == 0 or past in model.effects)


def _statement(op: Op, as_of: TxId, model: Model) -> bool:
    account, result = op.ask["args"]["account"], op.reply["result"]
    due = [
        {"txid": str(txid), "amount": amount}
        for txid in _since_cursor(op, as_of, model)
        for name, amount in model.effects[txid].entries
        if name == account
    ]
    page = [{"txid": entry["txid"], "amount": entry["amount"]} for entry in result["entries"]]
    closing = sum(_count(model, table, account, as_of) for table in (AVAILABLE, HELD))
    balances = [{CURRENCY: model.books.accounts[account].opening}, {CURRENCY: closing}]
    return _is_next(page, due, op, model) and (
        result["more"] or [result["opening"], result["closing"]] == balances
    )


def _ended_holds(op: Op, as_of: TxId, model: Model) -> bool:
    due = [
        {"txid": str(txid), "hold": name, "how": ENDINGS[model.writes[txid]["op"]]}
        for txid in _since_cursor(op, as_of, model)
        if model.effects[txid].index_key == op.ask["args"]["payee"] + "/"
        for (table, name), value in model.effects[txid].changes.items()
        if table == HOLDS and value is None
    ]
    listed = op.reply["result"]["holds"]
    page = [{field: hold[field] for field in ("txid", "hold", "how")} for hold in listed]
    return _is_next(page, due, op, model)


def _references(op: Op, as_of: TxId, model: Model) -> bool:
    """Only transfers are given one, and no row retires within a run."""
    due = [
        (str(txid), model.writes[txid]["args"]["amount"])
        for txid in model.order
        if txid.seqno <= as_of.seqno and _took_effect(txid, model) and "stranger" not in op.ask
        if model.writes[txid]["args"].get("reference") == op.ask["args"]["reference"]
    ]
    result = op.reply["result"]
    page = [(payment["txid"], payment["amount"]) for payment in result["payments"]]
    return page == (due[: len(page)] if result["more"] else due)


def _netting(op: Op, as_of: TxId, model: Model) -> bool:
    short = [
        {"key": f"{leg['account']},{CURRENCY}", "amount": -left}
        for leg in op.ask["args"]["legs"]
        if (left := _count(model, AVAILABLE, leg["account"], as_of) + leg["amount"]) < 0
    ]
    return (op.reply["result"]["settles"], op.reply["result"]["short"]) == (not short, short)


def _lapses(facts: Facts, verdict: Verdict) -> None:
    """By the end, each hold that nobody touched has ended once, as expired."""
    placed = {
        op.ask["args"]["hold"]
        for op in facts.of_kind["setup"]
        if op.ask["op"] == "ledger.hold" and op.reply.get("status") == COMMITTED
        if not op.reply["declined"]
    }
    last = next((op for op in reversed(facts.of_kind["lapsed"]) if op.ok), None)
    for name in placed if last else ():
        endings = [hold["how"] for hold in last.reply["result"]["holds"] if hold["hold"] == name]
        verdict.expect(Promise.HOLDS_LAPSE, endings == ["expired"], f"{name}: {endings}", last)


JUDGES: dict[str, tuple[Promise, Callable[[Op, TxId, Model], bool]]] = {
    "ledger.statement": (Promise.STATEMENT, _statement),
    "ledger.ended_holds": (Promise.ENDED_HOLDS, _ended_holds),
    "ledger.payment": (Promise.REFERENCES, _references),
    "ledger.check_net": (Promise.NETTING_TRIAL, _netting),
}
