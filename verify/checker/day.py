"""Promises about the operator's day, whose requests are replayed apart from the member's."""

from bisect import bisect_right
from collections import Counter
from copy import deepcopy
from dataclasses import dataclass, field

from verify.checker.facts import COMMITTED, Facts
from verify.checker.verdict import Promise, Verdict
from verify.record import CURRENCY, Json, Op, TxId, bank_of


@dataclass
class Needs:
    """What must be covered once all of a transaction's calls have run.

    An account needs funds only if its payments sum to a debit, even if it is beyond its credit.
    """

    paid: Counter[str] = field(default_factory=Counter)
    defunded: set[str] = field(default_factory=set)


@dataclass
class State:
    """The books after a transaction, with its `entries` and any reasons to decline it."""

    balances: Counter[str] = field(default_factory=Counter)
    credit: Counter[str] = field(default_factory=Counter)
    positions: Counter[str] = field(default_factory=Counter)
    frozen: set[str] = field(default_factory=set)
    closed_positions: Counter[str] = field(default_factory=Counter)
    entries: list[tuple[str, int]] = field(default_factory=list)
    declines: set[str] = field(default_factory=set)

    def after(self, procedure: str, arguments: Json) -> "State":
        kept = (self.balances, self.credit, self.positions, self.frozen, self.closed_positions)
        state, needs = State(*deepcopy(kept)), Needs()
        state.run(procedure, arguments, needs)
        floors = [(a, -state.credit[a]) for a, total in needs.paid.items() if total < 0]
        floors += [(account, 0) for account in needs.defunded]
        if any(state.balances[account] < floor for account, floor in floors):
            state.declines.add("insufficient_funds")
        return State(*kept, declines=state.declines) if state.declines else state

    def run(self, procedure: str, arguments: Json, needs: Needs) -> None:
        match procedure.removeprefix("ledger."):
            case "open":
                for account in arguments["accounts"]:
                    self._move(account["account"], account["balance"])
            case "batch":
                for call in arguments["calls"]:
                    self.run(call["procedure"], call["arguments"], needs)
            case "transfer":
                self._pay(arguments["from"], -arguments["amount"], needs)
                self._pay(arguments["to"], arguments["amount"], needs)
            case "net":
                for leg in arguments["legs"]:
                    self._pay(leg["account"], leg["amount"], needs)
            case "fund":
                self._move(arguments["account"], arguments["amount"])
            case "defund":
                self._move(arguments["account"], -arguments["amount"])
                needs.defunded.add(arguments["account"])
            case "limit":
                self.credit[arguments["account"]] = arguments["credit"]
            case "freeze":
                (self.frozen.add if arguments["frozen"] else self.frozen.discard)(arguments["bank"])
            case "close":
                gains = (n - self.closed_positions[bank] for bank, n in self.positions.items())
                if any(not -(2**63) <= gain < 2**63 for gain in gains):
                    self.declines.add("overflow")
                self.closed_positions = self.positions.copy()

    def of_bank(self, bank: str) -> dict[str, int]:
        return {name: n for name, n in sorted(self.balances.items()) if bank_of(name) == bank}

    def _pay(self, account: str, amount: int, needs: Needs) -> None:
        self._move(account, amount)
        self.positions[bank_of(account)] += amount
        needs.paid[account] += amount

    def _move(self, account: str, amount: int) -> None:
        self.balances[account] += amount
        self.entries.append((account, amount))
        if amount < 0 and bank_of(account) in self.frozen:
            self.declines.add("bank_frozen")


class Replay:
    def __init__(self, writes: dict[TxId, Json], cycles: list[Json]) -> None:
        """`cycles` are answers to `ledger.cycle`. They show whether an earlier run closed one."""
        self.order = sorted(writes)
        self._states = [State()]
        for txid in self.order:
            self._states.append(self._states[-1].after(writes[txid]["op"], writes[txid]["args"]))
        self.closes = {
            w["args"]["cycle"]: i
            for i, w in writes.items()
            if w["op"] == "ledger.close" and not self.at(i).declines
        }
        first = str(min(self.closes.values(), default=None))
        self.follows_a_cycle = any(c["txid"] == first and c.get("previous_txid") for c in cycles)

    def at(self, txid: TxId) -> State:
        return self._states[bisect_right(self.order, txid)]

    def span(self, cycle: str) -> tuple[TxId, TxId]:
        """The close before it, and its own."""
        end = self.closes[cycle]
        return max((i for i in self.closes.values() if i < end), default=TxId(0, 0)), end


def check(facts: Facts, verdict: Verdict) -> None:
    answered = [
        (TxId.parse(op.reply["txid"]), op)
        for op in facts.of_kind["day"]
        if op.reply.get("status") == COMMITTED
    ]
    queries = [op for op in facts.of_kind["day_query"] if op.ok and not op.reply["declined"]]
    cycles = [op.reply["result"] for op in queries if op.ask["query"] == "ledger.cycle"]
    replay = Replay({txid: op.ask for txid, op in answered}, cycles)
    for txid, op in answered:
        declines = replay.at(txid).declines
        holds = op.reply["result"]["declined"] in declines if op.reply["declined"] else not declines
        what = f"in ID order it gives {declines or 'success'}"
        verdict.expect(Promise.OPERATORS_DAY, holds, what, op)
    for op in queries:
        promise, agrees = JUDGES[op.ask["query"]]
        verdict.expect(promise, agrees(op, replay), "the replay gives another answer", op)


def _balances(op: Op, replay: Replay) -> bool:
    state = replay.at(TxId.parse(op.reply["as_of"]))
    due = [(a, n, n + state.credit[a]) for a, n in state.of_bank(op.ask["args"]["bank"]).items()]
    listed = op.reply["result"]["balances"]
    return due == [(each["account"], each["balance"], each["available"]) for each in listed]


def _cycle(op: Op, replay: Replay) -> bool:
    bank, result = op.ask["args"]["bank"], op.reply["result"]
    start, end = replay.span(op.ask["args"]["cycle"])
    gain = replay.at(end).positions[bank] - replay.at(start).positions[bank]
    return (result["txid"], result["positions"].get(bank, {}).get(CURRENCY, 0)) == (str(end), gain)


def _statement(op: Op, replay: Replay) -> bool:
    bank, result = op.ask["args"]["bank"], op.reply["result"]
    start, end = replay.span(op.ask["args"]["cycle"])
    if not replay.follows_a_cycle:
        start = max(start, replay.order[0])  # A ledger's first cycle begins with the openings.
    due = [
        (str(txid), account, amount)
        for txid in replay.order
        if start < txid <= end
        for account, amount in replay.at(txid).entries
        if bank_of(account) == bank
    ]
    page = [(entry["txid"], entry["account"], entry["amount"]) for entry in result["entries"]]
    if result["more"]:
        return page == due[: len(page)]
    balances = [{CURRENCY: sum(replay.at(txid).of_bank(bank).values())} for txid in (start, end)]
    if not due and not balances[0][CURRENCY]:
        balances = [{}, {}]  # A currency with no balance and no entry is left out.
    return page == due and [result["opening"], result["closing"]] == balances


JUDGES = {
    "ledger.balances": (Promise.OPERATORS_DAY, _balances),
    "ledger.cycle": (Promise.CYCLES, _cycle),
    "ledger.statement": (Promise.CYCLES, _statement),
}
