"""The operator's day: funding, credit, freezes, batches and closes, raced by a bank's payments.

It has two banks of its own, so that the member's money stays conserved and its payments unfrozen.
"""

import itertools
import random
import ssl

from verify.record import CURRENCY, Json
from verify.recorder.connection import Connection, Context

OPENING_BALANCE = 100


class Day:
    """Makes the requests, and keeps those whose outcome is not yet known."""

    def __init__(self, bank: str, identity: ssl.SSLContext, operator: ssl.SSLContext) -> None:
        self.identity, self.operator = identity, operator
        self.doubtful: list[Json] = []
        self._banks = [bank, f"{bank}2"]
        self._own = [f"{bank}/a", f"{bank}/b"]
        self._accounts = [*self._own, f"{bank}2/a"]
        self._numbers = itertools.count()
        self._closed: list[str] = []

    def opening(self) -> Json:
        each = {"currency": CURRENCY, "balance": OPENING_BALANCE}
        return self._write(
            "ledger.open", {"accounts": [each | {"account": a} for a in self._accounts]}
        )

    def banks_write(self) -> Json:
        if random.random() < 0.6:
            return self._write(*self._payment()) | {"by_bank": True}
        return self._write(*_batch([self._payment() for _ in range(3)])) | {"by_bank": True}

    def operators_write(self) -> Json:
        draw = random.random()
        if draw < 0.15:
            return self._write("ledger.close", {"cycle": self._name()})
        if draw < 0.3:
            # No `limit`, since the manual does not say when its credit counts within a batch.
            money = [self._money(f"ledger.{op}") for op in ("fund", "defund")]
            return self._write(*_batch([self._freeze(), *money, self._freeze()]))
        credit = {"account": random.choice(self._own), "credit": random.choice([0, 0, 30, 90])}
        debited, credited = random.sample(self._accounts, 2)
        legs = [{"account": debited, "amount": -40}, {"account": credited, "amount": 40}]
        choices = [
            *[self._money("ledger.fund")] * 2,
            self._money("ledger.defund"),
            ("ledger.limit", credit),
            ("ledger.net", {"currency": CURRENCY, "legs": legs}),
            self._freeze(),
        ]
        return self._write(*random.choice(choices))

    def question(self) -> Json:
        choices: list[tuple[str, Json]] = [("ledger.balances", {"bank": self._banks[0]})]
        if self._closed:
            choices += self._about(random.choice(self._closed[-3:]))
        query, arguments = random.choice(choices)
        return {
            "query": query,
            "args": arguments,
            "view": random.choice(["committed", "linearizable"]),
        }

    def last_questions(self) -> list[Json]:
        """About each cycle that was closed, or may have been."""
        doubtful = [w["args"]["cycle"] for w in self.doubtful if w["op"] == "ledger.close"]
        return [
            {"query": query, "args": arguments, "view": "linearizable"}
            for name in self._closed + doubtful
            for query, arguments in self._about(name)
        ]

    def _about(self, cycle: str) -> list[tuple[str, Json]]:
        arguments = {"bank": self._banks[0], "cycle": cycle}
        return [("ledger.cycle", arguments), ("ledger.statement", arguments | {"limit": 10_000})]

    def identity_for(self, write: Json) -> ssl.SSLContext:
        return self.identity if write.get("by_bank") else self.operator

    def send(self, connection: Connection, write: Json) -> None:
        op = connection.write(write, "committed", "day")
        if op.reply.get("status") == "Committed":
            if write["op"] == "ledger.close":
                self._closed.append(write["args"]["cycle"])
        elif not op.refused:
            self.doubtful.append(write)

    def _name(self) -> str:
        return f"{self._banks[0]}-{next(self._numbers):07}"

    def _write(self, op: str, arguments: Json) -> Json:
        return {"id": self._name(), "op": op, "args": arguments}

    def _payment(self) -> tuple[str, Json]:
        payer = random.choice(self._own)
        payee = random.choice([a for a in self._accounts if a != payer])
        amount = {"amount": random.randint(1, 60), "currency": CURRENCY}
        return "ledger.transfer", {"from": payer, "to": payee} | amount

    def _money(self, op: str) -> tuple[str, Json]:
        amount = {"amount": random.randint(20, 150), "currency": CURRENCY}
        return op, {"account": random.choice(self._own)} | amount

    def _freeze(self) -> tuple[str, Json]:
        return "ledger.freeze", {"bank": self._banks[0], "frozen": random.random() < 0.3}


class DayClient:
    def __init__(self, context: Context, day: Day, node: str) -> None:
        self._day = day
        self._bank = Connection(context, node, day.identity)
        self._operator = Connection(context, node, day.operator)

    def pay(self) -> None:
        self._day.send(self._bank, self._day.banks_write())

    def operate(self) -> None:
        self._day.send(self._operator, self._day.operators_write())

    def ask(self) -> None:
        self._bank.query(self._day.question(), "day_query")


DAY_KINDS = [(DayClient.pay, 8), (DayClient.operate, 8), (DayClient.ask, 12)]


def _batch(calls: list[tuple[str, Json]]) -> tuple[str, Json]:
    return "ledger.batch", {"calls": [{"procedure": op, "arguments": a} for op, a in calls]}
