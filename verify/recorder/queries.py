"""The clients of the ledger's queries, and the holds that are left to lapse."""

import random
import time

from verify.record import CURRENCY, Json
from verify.recorder.connection import Connection, Context
from verify.recorder.workload import Workload

VIEWS = ["current", "committed", "linearizable"]
LAPSING = 8


class Inquirer:
    def __init__(self, context: Context, workload: Workload, node: str) -> None:
        self._workload = workload
        other = random.choice(list(context.cluster.nodes))
        self._connections = [Connection(context, node), Connection(context, other)]
        self._outsider = Connection(context, node, context.outsider)
        self._account = random.choice(workload.accounts)
        self._places: dict[str, Json] = {}

    def follow_statement(self) -> None:
        self._follow("ledger.statement", {"account": self._account}, "entries")

    def follow_ended_holds(self) -> None:
        member, partner = self._workload.banks
        self._follow("ledger.ended_holds", {"payer": member, "payee": partner}, "holds")

    def try_netting(self) -> None:
        ask = {"query": "ledger.check_net", "args": self._workload.netting()}
        self._connections[0].query(ask | {"view": random.choice(VIEWS)})

    def find_by_reference(self) -> None:
        """A stranger asks too, and must find nothing."""
        ask = {"query": "ledger.payment", "args": self._workload.reference()}
        ask |= {"view": random.choice(VIEWS)}
        self._connections[0].query(ask)
        self._outsider.query(ask | {"stranger": True})

    def pry(self) -> None:
        """Asks about the member's business as a bank that has no part in it."""
        member, partner = self._workload.banks
        query, arguments = random.choice(
            [
                ("ledger.statement", {"account": self._account}),
                ("ledger.statement", {"bank": member}),
                ("ledger.ended_holds", {"payer": member, "payee": partner}),
                ("ledger.payments", {"payer": partner, "payee": member}),
                ("ledger.check_net", self._workload.netting()),
                ("ledger.account", {"account": self._account}),
                ("ledger.positions", {"bank": member}),
                ("ledger.holds", {"bank": partner}),
                ("ledger.balances", {"bank": member}),
                ("ledger.placed_holds", {"bank": member}),
                ("ledger.cycle", {"cycle": "any", "bank": member}),
            ]
        )
        self._outsider.query({"query": query, "args": arguments, "view": "committed"}, "prying")
        self._outsider.traffic(self._workload.outsider)

    def _follow(self, query: str, arguments: Json, listed: str) -> None:
        """Takes its cursor to any node and any view, so at times past a rollback."""
        place = self._places.get(query, {"past": "0.0", "args": arguments})
        ask = place | {"query": query, "view": random.choice(VIEWS)}
        page = random.choice(self._connections).query(ask)
        if page.ok and not page.reply["declined"]:
            result = page.reply["result"]
            past = result[listed][-1]["txid"] if result[listed] else place["past"]
            self._places[query] = {"past": past, "args": arguments | {"cursor": result["next"]}}
        elif random.random() < 0.2:
            self._places.pop(query, None)  # Its cursor may never be good again.


def lapsing_accounts(bank: str) -> Json:
    accounts = [{"account": f"{bank}/{n}", "currency": CURRENCY, "balance": LAPSING} for n in "ab"]
    return {"id": f"{bank}-lapsing", "op": "ledger.open", "args": {"accounts": accounts}}


def lapsing_holds(bank: str, seconds: float) -> list[Json]:
    """Holds whose times run out all through the run, and which nobody touches again."""
    payment = {"from": f"{bank}/a", "to": f"{bank}/b", "amount": 1, "currency": CURRENCY}
    times = [int(1000 * (time.time() + seconds * (n + 1) / LAPSING)) for n in range(LAPSING)]
    holds = [payment | {"hold": f"{bank}/h{n}", "expires_at_ms": ms} for n, ms in enumerate(times)]
    return [{"id": hold["hold"], "op": "ledger.hold", "args": hold} for hold in holds]


QUERY_KINDS = [
    (Inquirer.follow_statement, 8),
    (Inquirer.follow_ended_holds, 10),
    (Inquirer.try_netting, 8),
    (Inquirer.find_by_reference, 10),
    (Inquirer.pry, 10),
]
