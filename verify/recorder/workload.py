"""The requests to choose from, all under the names of two new banks.

A few *hot* keys and accounts make requests race. Many *quiet* ones change seldom, so that they are
read from the storage engine's files and old versions of them from its history. Money never moves
between the two sets.
"""

import itertools
import random
import time

from verify.record import (
    ACCOUNTS,
    AVAILABLE,
    CURRENCY,
    HELD,
    HOLDS,
    PLAIN,
    POSITIONS,
    Json,
    Op,
    bank_of,
    decode,
    encode,
)
from verify.recorder.day import Day
from verify.recorder.request_ids import any_form
from verify.recorder.tallies import Tallies

OPENING_BALANCE = 100
BLIND_KEYS = 6
QUIET = 2500
REFERENCES = 40


class Workload:
    def __init__(self, member: str, partner: str, outsider: str, day: Day) -> None:
        self.day = day
        self.tallies = Tallies(member, outsider)
        self.banks = [member, partner]
        self.outsider = outsider
        self._member = member
        self._numbers = itertools.count()
        self._began = time.monotonic()
        self._keys = [f"{member}/k{n:02}" for n in range(24)]
        self._counter = f"{member}/n"
        self.accounts = [f"{member}/a{n}" for n in range(3)] + [f"{partner}/a{n}" for n in (3, 4)]
        self._holds = [f"{member}/h{n}" for n in range(3)]
        self._retired_holds: list[str] = []
        self._quiet = [f"{member}/q{n:04}" for n in range(QUIET)]

    def _write(self, op: str, arguments: Json) -> Json:
        name = self._unique()
        origin = {"id": name, "caller": self._member, "request_id": any_form(name)}
        return origin | {"op": op, "args": arguments}

    def _unique(self) -> str:
        return f"{self._member}-{next(self._numbers):07}"

    def _text(self) -> str:
        """Unique, and like the text that it replaces at both ends, as history stores patches."""
        before, after = random.choices([0, 3, 300, 4060], [70, 25, 4.7, 0.3], k=2)
        return "x" * before + self._unique() + "x" * after

    def opening(self) -> Json:
        return self._open(self.accounts + self._quiet, OPENING_BALANCE) | {"caller": None}

    def _open(self, names: list[str], balance: int) -> Json:
        accounts = [{"account": name, "currency": CURRENCY, "balance": balance} for name in names]
        return self._write("ledger.open", {"accounts": accounts})

    def grant(self) -> Json:
        """The partner sends this, so that the member can spend from and read both banks."""
        grant = self._write("ledger.grant", {"grantee": self._member, "level": "spend"})
        return grant | {"caller": None}

    def plain_write(self) -> Json:
        key = random.choice(self._keys[:BLIND_KEYS])
        if random.random() < 0.8:
            return self._put_or_delete(key)
        add = {"delta": random.choice([-3, -1, 1, 2]), "min": 0, "max": 9}
        bounded = {"table": PLAIN, "key": encode(self._counter), "add": add}
        return self._write("commit", {"mutations": [bounded, self._mutation(key)]})

    def _put_or_delete(self, key: str) -> Json:
        if random.random() < 0.85:
            return self._write("put", {"key": key, "value": self._text()})
        return self._write("delete", {"key": key})

    def ledger_write(self) -> Json:
        """Amounts are large enough that about a third of the payments are declined."""
        if random.random() < 0.2:
            return self._retire_hold()
        payer, payee, third = random.sample(self.accounts, 3)
        amount, hold, bank = random.randint(2, 70), random.choice(self._holds), bank_of(payer)
        part = {"amount": random.randint(1, 25), "release_rest": random.random() < 0.2}
        choices: list[tuple[str, Json]] = [
            *[("ledger.transfer", _payment(payer, payee, amount))] * 3,
            *[("ledger.transfer", _payment(payer, payee, amount) | self.reference())] * 2,
            *[("ledger.hold", self._hold(hold))] * 3,
            *[("ledger.capture", {"hold": hold, **part})] * 2,
            ("ledger.capture", {"hold": hold}),
            ("ledger.release", {"hold": hold}),
            ("ledger.net", _netting({payer: -amount, payee: amount - 1, third: 1})),
            ("ledger.amend", {"changes": [self._change(payer), self._change(payee)]}),
            ("ledger.account", {"account": payer}),
            (random.choice(["ledger.holds", "ledger.positions"]), {"bank": bank}),
        ]
        return self._write(*random.choice(choices))

    def reference(self) -> Json:
        return {"reference": f"{self._member}-r{random.randrange(REFERENCES)}"}

    def netting(self) -> Json:
        first, second, third = random.sample(self.accounts, 3)
        amounts = [random.randint(2, 120) for _ in range(2)]
        return _netting({first: -amounts[0], second: -amounts[1], third: sum(amounts)})

    def _retire_hold(self) -> Json:
        """A hold's name serves once, so names move on. Old ones are released until that worked."""
        if self._retired_holds and random.random() < 0.5:
            name = random.choice(self._retired_holds[-20:])
        else:
            name = self._holds.pop(0)
            self._retired_holds.append(name)
            self._holds.append(f"{self._member}/h{len(self._retired_holds) + len(self._holds)}")
        return self._write("ledger.release", {"hold": name})

    def _hold(self, name: str) -> Json:
        payer = random.choice([a for a in self.accounts if a.startswith(f"{self._member}/")])
        payee = random.choice([a for a in self.accounts if a != payer])
        return {"hold": name, **_payment(payer, payee, random.randint(2, 70))}

    def _change(self, account: str) -> Json:
        return {"account": account, "details": self._text()}

    def any_write(self) -> Json:
        return self.plain_write() if random.random() < 0.35 else self.ledger_write()

    def simple_write(self) -> Json:
        """One that is not a client transaction."""
        key = random.choice(self._keys[:BLIND_KEYS])
        return self._put_or_delete(key) if random.random() < 0.3 else self.ledger_write()

    def quiet_write(self) -> Json:
        some = random.sample(self._quiet, 12)
        netting = _netting({name: 40 if n % 2 else -40 for n, name in enumerate(some)})
        choices: list[tuple[str, Json]] = [
            ("commit", {"mutations": [self._mutation(key) for key in some]}),
            ("ledger.net", netting),
            ("ledger.transfer", _payment(some[0], some[1], random.randint(2, 120))),
            ("ledger.amend", {"changes": [self._change(some[0])]}),
        ]
        return self._write(*random.choice(choices))

    def inquiry(self) -> Json:
        return self._write("ledger.account", {"account": random.choice(self.accounts)})

    def amendments(self, inquiry: Op) -> list[Json]:
        """Each depends on the revision that `inquiry` saw, so at most one may succeed."""
        account, guard = inquiry.ask["args"]["account"], inquiry.reply["result"]["revision"]
        changes = [self._change(account) | {"if_revision": guard} for _ in range(3)]
        return [self._write("ledger.amend", {"changes": [change]}) for change in changes]

    def rivals(self) -> list[Json]:
        """Three writes that get in each other's way if they are sent at once."""
        hold, first = random.choice(self._holds), self.ledger_write()
        impostor = self._put_or_delete(self._keys[0]) | {"request_id": first["request_id"]}
        # The name is new every 0.3 s, and falls among those of the quiet accounts.
        newcomer = f"{self._quiet[int((time.monotonic() - self._began) / 0.3) % QUIET]}-new"
        welcome = _payment(random.choice(self._quiet), newcomer, 1)
        choices = [
            *[[first] * 3] * 3,
            [first, first, impostor],
            [self._write("ledger.hold", self._hold(hold)) for _ in range(3)],
            [self._write("ledger.capture", {"hold": hold, "amount": n}) for n in (5, 10, 20)],
            [self._write(f"ledger.{op}", {"hold": hold}) for op in ("capture", "release") * 2],
            [*[self._open([newcomer], 0) for _ in (1, 2)], self._write("ledger.transfer", welcome)],
        ]
        return random.choice(choices)[:3]

    def transaction_read(self) -> Json:
        first = random.randrange(BLIND_KEYS - 1, len(self._keys) - 3)
        return {"via": "scan", "range": [PLAIN, self._keys[first], self._keys[first + 3]]}

    def transaction(self, read: Op) -> Json:
        """Depends on what `read` saw, as a range or key by key, and writes it or elsewhere."""
        _, low, high = read.ask["range"]
        seen = {decode(row["key"]): {"version": row["version"]} for row in read.reply["rows"]}
        inside = [key for key in self._keys if low <= key < high]
        ranged = random.random() < 0.5
        reads = [
            {"table": PLAIN, "key": encode(key), **seen.get(key, {})}
            for key in (seen if ranged else inside)
        ]
        ranges = [{"table": PLAIN, "from": encode(low), "to": encode(high)}] if ranged else []
        targets = random.sample(random.choice([inside, self._keys[BLIND_KEYS:]]), 2)
        mutations = [self._mutation(key) for key in targets]
        return self._write("commit", {"reads": reads, "ranges": ranges, "mutations": mutations})

    def _mutation(self, key: str) -> Json:
        change = {"put": encode(self._text())} if random.random() < 0.6 else {"delete": True}
        return {"table": PLAIN, "key": encode(key), **change}

    def balances(self) -> list[list[str]]:
        return [[AVAILABLE, f"{account},{CURRENCY}"] for account in self.accounts]

    def books(self) -> Json:
        counters = [[t, f"{a},{CURRENCY}"] for t in (AVAILABLE, HELD) for a in self.accounts]
        positions = [[POSITIONS, f"{bank}/{CURRENCY}"] for bank in self.banks]
        keys = counters + positions + [[HOLDS, hold] for hold in self._holds]
        return {"via": "get", "keys": keys, "books": True}

    def whole(self, table: str, bank: str = "") -> Json:
        bank = bank or self._member
        return {"via": "scan", "range": [table, f"{bank}/", f"{bank}/~"]}

    def holds_in_favour(self, bank: str) -> Json:
        return self.whole(HOLDS) | {"via": "index", "payee": f"{bank}/"}

    def long_scan(self) -> Json:
        return self.whole(random.choice([PLAIN, AVAILABLE, AVAILABLE, ACCOUNTS]))

    def some_key(self) -> list[str]:
        quiet = random.random() < 0.3
        key = random.choice(self._quiet if quiet else self._keys[:BLIND_KEYS])
        account = random.choice(self._quiet if quiet else self.accounts)
        available, hold = [AVAILABLE, f"{account},{CURRENCY}"], random.choice(self._holds)
        return random.choice([*[[PLAIN, key], available] * 2, [ACCOUNTS, account], [HOLDS, hold]])

    def any_read(self) -> Json:
        first = random.randrange(QUIET - 16)
        table = random.choice([PLAIN, AVAILABLE, ACCOUNTS])
        return random.choice(
            [
                {"via": "kv", "keys": [self.some_key()]},
                {"via": "scan", "range": [PLAIN, self._keys[0], self._keys[BLIND_KEYS]]},
                {"via": "scan", "range": [PLAIN, self._keys[0], self._quiet[0]], "limit": 8},
                {"via": "scan", "range": [table, *self._quiet[first::16][:2]], "limit": 10},
                self.holds_in_favour(random.choice(self.banks)),
                self.books(),
            ]
        )


def _payment(payer: str, payee: str, amount: int) -> Json:
    return {"from": payer, "to": payee, "amount": amount, "currency": CURRENCY}


def _netting(legs: dict[str, int]) -> Json:
    return {"currency": CURRENCY, "legs": [{"account": a, "amount": n} for a, n in legs.items()]}
