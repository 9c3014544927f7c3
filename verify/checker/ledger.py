"""The ledger's procedures as its manual describes them."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

from verify.checker.effect import OPAQUE, Effect, Key
from verify.record import ACCOUNTS, AVAILABLE, CURRENCY, HELD, HOLDS, Json, bank_of, of_counter


@dataclass(frozen=True)
class Account:
    opening: int
    available: int
    held: int = 0
    revision: int = 1
    details: str | None = None


@dataclass(frozen=True)
class Hold:
    payer: str
    payee: str
    amount: int


@dataclass
class Books:
    accounts: dict[str, Account] = field(default_factory=dict)
    holds: dict[str, Hold] = field(default_factory=dict)
    hold_names: set[str] = field(default_factory=set)  # Those of closed holds stay taken.

    def call(self, procedure: str, arguments: Json) -> Effect:
        call = _Call(self)
        PROCEDURES[procedure](call, arguments)
        if not call.effect.declines:
            self.accounts |= call.accounts
            self.holds = call.holds
            self.hold_names.update(call.holds)
        return call.effect


class _Call:
    """One transaction, whose changes stay apart from the books until it is known not to decline."""

    def __init__(self, books: Books) -> None:
        self._books = books
        self.effect = Effect()
        self.accounts: dict[str, Account] = {}
        self.holds = dict(books.holds)

    def open(self, arguments: Json) -> None:
        for entry in arguments["accounts"]:
            name, balance = entry["account"], entry["balance"]
            if existing := self._books.accounts.get(name):
                self._decline_if(existing.opening != balance, "account_exists")
            else:
                self.accounts[name] = Account(balance, balance)
                self.effect.changes[ACCOUNTS, name] = OPAQUE
                self._move(name, 0)
        opened = len(self.accounts)
        self.effect.result = {"opened": opened, "existing": len(arguments["accounts"]) - opened}

    def amend(self, arguments: Json) -> None:
        for change in arguments["changes"]:
            name = change["account"]
            old = self._account(name)
            stale = change.get("if_revision", old.revision) != old.revision
            self._decline_if(stale, "stale_revision")
            self.accounts[name] = replace(old, revision=old.revision + 1, details=change["details"])
            self.effect.changes[ACCOUNTS, name] = OPAQUE

    def transfer(self, arguments: Json) -> None:
        self._move(arguments["from"], -arguments["amount"])
        self._move(arguments["to"], arguments["amount"])
        self.effect.paying_bank = bank_of(arguments["from"])
        self.effect.paid_bank = bank_of(arguments["to"])
        amount = arguments["amount"]
        self.effect.entries = [(arguments["from"], -amount), (arguments["to"], amount)]

    def net(self, arguments: Json) -> None:
        for leg in arguments["legs"]:
            self._move(leg["account"], leg["amount"])
            self.effect.entries.append((leg["account"], leg["amount"]))

    def hold(self, arguments: Json) -> None:
        name, hold = arguments["hold"], Hold(*(arguments[a] for a in ("from", "to", "amount")))
        self._decline_if(name in self._books.hold_names, "hold_exists")
        self._move(hold.payer, -hold.amount)
        self._move(hold.payee, 0)  # A hold rewrites the payee's row, unchanged.
        self._leave(name, replace(hold, amount=0), hold.amount)

    def capture(self, arguments: Json) -> None:
        if hold := self._hold(arguments["hold"]):
            paid = arguments.get("amount", hold.amount)
            rest = hold.amount - paid
            self._decline_if(rest < 0, "exceeds_hold")
            self._move(hold.payee, paid)
            if rest > 0 and arguments.get("release_rest"):
                self._move(hold.payer, rest)
                rest = 0
            self._leave(arguments["hold"], hold, rest)
            self.effect.paying_bank = bank_of(hold.payer)
            self.effect.paid_bank = bank_of(hold.payee)
            self.effect.entries = [(hold.payer, -paid), (hold.payee, paid)]

    def release(self, arguments: Json) -> None:
        if hold := self._hold(arguments["hold"]):
            self._move(hold.payer, hold.amount)
            self._leave(arguments["hold"], hold, 0)

    def grant(self, _: Json) -> None:
        """Changes nothing that is modelled."""

    def account(self, arguments: Json) -> None:
        found = self._account(arguments["account"])
        self.effect.result = {
            "available": found.available,
            "held": found.held,
            "balance": found.available + found.held,
            "revision": found.revision,
        } | ({"details": found.details} if found.details else {})

    def positions(self, arguments: Json) -> None:
        prefix = arguments["bank"] + "/"
        owned = [found for name, found in self._books.accounts.items() if name.startswith(prefix)]
        gained = sum(found.available + found.held - found.opening for found in owned)
        self.effect.result = {"positions": {CURRENCY: gained} if gained else {}}

    def holds_in_favour(self, arguments: Json) -> None:
        self.effect.result = {
            "holds": [
                {"hold": name, "from": h.payer, "to": h.payee, "amount": h.amount}
                | {"currency": CURRENCY}
                for name, h in sorted(self.holds.items())
                if bank_of(h.payee) == arguments["bank"]
            ]
        }

    def _decline_if(self, so: bool, reason: str) -> None:
        if so:
            self.effect.declines.add(reason)

    def _account(self, name: str) -> Account:
        found = self.accounts.get(name) or self._books.accounts.get(name)
        self._decline_if(not found, "no_such_account")
        return found or Account(0, 0)

    def _hold(self, name: str) -> Hold | None:
        self._decline_if(name not in self.holds, "no_such_hold")
        return self.holds.get(name)

    def _move(self, name: str, delta: int) -> None:
        old = self._account(name)
        self.accounts[name] = replace(old, available=old.available + delta)
        self.effect.changes[_counter(AVAILABLE, name)] = of_counter(old.available + delta)
        self._decline_if(old.available + delta < 0, "insufficient_funds")

    def _leave(self, name: str, hold: Hold, amount: int) -> None:
        """Sets what a hold still holds, and closes it at nothing."""
        old = self._account(hold.payer)
        held = old.held + amount - hold.amount
        self.accounts[hold.payer] = replace(old, held=held)
        self.effect.changes[_counter(HELD, hold.payer)] = of_counter(held)
        self.effect.changes[HOLDS, name] = OPAQUE if amount else None
        self.effect.index_key = bank_of(hold.payee) + "/"
        self.holds[name] = replace(hold, amount=amount)
        if not amount:
            del self.holds[name]


def _counter(table: str, account: str) -> Key:
    return table, f"{account},{CURRENCY}"


PROCEDURES: dict[str, Callable[[_Call, Json], None]] = {
    "ledger.open": _Call.open,
    "ledger.amend": _Call.amend,
    "ledger.transfer": _Call.transfer,
    "ledger.net": _Call.net,
    "ledger.hold": _Call.hold,
    "ledger.capture": _Call.capture,
    "ledger.release": _Call.release,
    "ledger.grant": _Call.grant,
    "ledger.account": _Call.account,
    "ledger.positions": _Call.positions,
    "ledger.holds": _Call.holds_in_favour,
}
