"""Writes whose fate no resend can tell, such as those without a request ID.

Each adds 1 to a counter of its own, its *tally*, so the counters at the end say how often each took
effect. They stay out of the replay: they use their own table, and the accounts of a third bank.
"""

import itertools
import random

from verify.record import AVAILABLE, CURRENCY, TALLIES, Json, encode
from verify.recorder.request_ids import RETENTION_SECONDS, dated, uuid7

ACCOUNTS = 9000
SECONDS_TO_EXPIRY = 20


class Tallies:
    def __init__(self, member: str, outsider: str) -> None:
        self._member = member
        self._outsider = outsider
        self._numbers = itertools.count()
        self._accounts = itertools.count()
        self._aging: list[Json] = []

    def opening(self) -> Json:
        balances = {self._account(n): 0 for n in range(ACCOUNTS)} | {self._purse(): ACCOUNTS}
        accounts = [{"account": a, "currency": CURRENCY, "balance": n} for a, n in balances.items()]
        return {"id": self._outsider, "op": "ledger.open", "args": {"accounts": accounts}}

    def anonymous(self) -> Json:
        """Half are calls, which a follower runs itself, for as long as the accounts last."""
        if random.random() < 0.5 or (number := next(self._accounts)) >= ACCOUNTS:
            return self._addition("anonymous") | {"request_id": None}
        payee = self._account(number)
        payment = {"from": self._purse(), "to": payee, "amount": 1, "currency": CURRENCY}
        name = {"id": f"{payee},{CURRENCY}", "request_id": None, "form": "anonymous"}
        return name | {"op": "ledger.transfer", "args": payment}

    def late(self) -> Json:
        """A write whose request ID expires within seconds, a resend of one, or one long expired."""
        draw = random.random()
        if draw < 0.1:
            write, age = self._addition("expired"), 3 * RETENTION_SECONDS
            return write | {"request_id": random.choice([uuid7(age), dated(write["id"], age)])}
        if draw < 0.7 and self._aging:
            return random.choice(self._aging)
        age = RETENTION_SECONDS - random.uniform(0, SECONDS_TO_EXPIRY)
        write = self._addition("expiring") | {"request_id": uuid7(age)}
        self._aging.append(write)
        return write

    def for_java(self, form: str) -> Json:
        """`turn` is the key that every `transact` reads and raises."""
        name = f"{self._member}/t{next(self._numbers):07}"
        return {"id": name, "form": form, "table": TALLIES, "turn": f"{self._member}/turn"}

    def members_scan(self) -> Json:
        return _scan(TALLIES, self._member)

    def outsiders_scans(self) -> list[Json]:
        return [_scan(table, self._outsider) for table in (TALLIES, AVAILABLE)]

    def _addition(self, form: str) -> Json:
        name = f"{self._outsider}/t{next(self._numbers):07}"
        add = {"table": TALLIES, "key": encode(name), "add": {"delta": 1}}
        return {"id": name, "form": form, "op": "commit", "args": {"mutations": [add]}}

    def _account(self, number: int) -> str:
        return f"{self._outsider}/t{number:04}"

    def _purse(self) -> str:
        return f"{self._outsider}/purse"


def _scan(table: str, bank: str) -> Json:
    return {"via": "scan", "range": [table, f"{bank}/", f"{bank}/~"], "view": "linearizable"}
