"""A short, correct record of two nodes, in which `a` leads term 1 and is deposed by `b`."""

from typing import Any

from verify.record import (
    ACCOUNTS,
    AVAILABLE,
    ERRORS,
    GATEWAY,
    HELD,
    HOLDS,
    JAVA,
    NO_REPLY,
    PAYMENTS,
    PLAIN,
    POSITIONS,
    TALLIES,
    Json,
    Op,
    encode,
    of_counter,
)

NODES = ["a", "b"]
KEY, OTHER, X, Y = "m/k", "m/other", "m/x,VFY", "n/y,VFY"


def put(request: str) -> Json:
    return {"id": request, "caller": "m", "op": "put", "args": {"key": KEY, "value": request}}


def pay(request: str, amount: int, op: str = "ledger.transfer") -> Json:
    arguments = {"from": "m/x", "to": "n/y", "amount": amount, "hold": "m/h"}
    arguments |= {"reference": "r"} if request in ("pay", "big") else {}
    return {"id": request, "caller": "m", "op": op, "args": arguments}


def call(request: str, procedure: str, **arguments: Any) -> Json:
    return {"id": request, "op": f"ledger.{procedure}", "args": arguments}


def _passing_on(paid: int, passed_on: int) -> list[Json]:
    return [
        {"procedure": "ledger.transfer", "arguments": {"from": payer, "to": payee, "amount": n}}
        for payer, payee, n in (("e/a", "d/a", paid), ("d/a", "e/a", passed_on))
    ]


def done(txid: str, status: str = "Committed", decline: str = "", duplicate: bool = False) -> Json:
    outcome = {"result": {"declined": decline} if decline else None, "declined": bool(decline)}
    return {"txid": txid, "status": status, "duplicate": duplicate, **outcome}


def get(view: str, **version: str) -> Json:
    return {"via": "kv", "keys": [[PLAIN, KEY]], "view": view, **version}


def value(text: str, version: str, as_of: str, committed: bool = True) -> Json:
    return {"value": encode(text), "version": version, "as_of": as_of, "committed": committed}


def listing(table: str, via: str = "scan") -> Json:
    return {"via": via, "range": [table, "m/", "m/~"], "view": "committed"}


def rows(as_of: str, *found: tuple[str, str]) -> Json:
    listed = [{"key": encode(key), "value": "AQ==", "version": version} for key, version in found]
    return {"rows": listed, "as_of": as_of, "committed": True}


class Story(dict[str, Op]):
    """Exchanges by name, one second apart."""

    def __init__(self) -> None:
        super().__init__()
        self._first_term()
        self._deposal()
        self._second_term()
        self._races()
        self._requests()
        self._tallies()
        self._queries()
        self._listings()
        self._day()

    def add(self, name: str, kind: str, node: str, ask: Json, reply: Json, http: int = 200) -> Op:
        self[name] = Op(kind, node, len(self), len(self) + 0.5, ask, http, reply, len(self))
        return self[name]

    def poll(self, name: str, node: str, txid: str, status: str) -> None:
        self.add(name, "tx", node, {"txid": txid}, {"txid": txid, "status": status})

    def race(self, name: str, asks: tuple[Json, Json], replies: tuple[Json, Json]) -> None:
        """Two writes under way at once, named `NAME a` and `NAME b` after their nodes."""
        start = len(self)
        for node, ask, reply in zip(NODES, asks, replies, strict=True):
            http = 422 if "error" in reply else 200
            self.add(f"{name} {node}", "write", node, ask, reply, http).start = start

    def _first_term(self) -> None:
        accounts = [{"account": "m/x", "balance": 100}, {"account": "n/y", "balance": 0}]
        opening = {"id": "open", "op": "ledger.open", "args": {"accounts": accounts}}
        opened = done("1.1") | {"result": {"opened": 2, "existing": 0}}
        self.add("open", "write", "a", opening, opened)
        self.add("first put", "write", "a", put("first"), done("1.2"))
        self.add("payment", "write", "a", pay("pay", 30), done("1.3"))
        self.add("payment again", "write", "b", pay("pay", 30), done("1.3", duplicate=True))
        declined = done("1.4", decline="insufficient_funds")
        self.add("decline", "write", "a", pay("big", 80), declined)
        self.add("decline again", "write", "b", pay("big", 80), declined | {"duplicate": True})
        self.add("hold", "write", "a", pay("hold", 5, "ledger.hold"), done("1.5"))
        self.add("second put", "write", "b", put("second"), done("1.6", "Pending")).connection = 100
        own = value("second", "1.6", "1.6", committed=False)
        self.add("own read", "read", "b", get("current"), own).connection = 100
        self.poll("poll", "b", "1.6", "Committed")

    def _deposal(self) -> None:
        self.add("leader", "node", "a", {}, {"role": "leader", "term": 1})
        cut = self.add("cut", "fault", "", {"no_majority": ["a"]}, {})
        self.add("doomed", "write", "a", put("doomed"), done("1.7", "Pending")).connection = 200
        speculative = value("doomed", "1.7", "1.7", committed=False)
        self.add("speculative read", "read", "a", get("current"), speculative)
        refusal = {"error": "UNAVAILABLE", "outcome": "refused"}
        self.add("refusal", "write", "a", put("refused"), refusal, 503)
        self.poll("invalid", "b", "1.7", "Invalid")
        self.add("cut-off read", "read", "a", get("current"), {"error": "UNAVAILABLE"}, 503)
        cut.end = len(self) - 0.25
        told = {"error": "ROLLED_BACK", "txid": "1.7"}
        self.add("told", "read", "a", get("current"), told, 409).connection = 200

    def _second_term(self) -> None:
        self.add("retry", "write", "b", put("doomed"), done("2.8"))
        self.poll("old poll", "a", "1.2", "Committed")
        self.poll("invalid again", "a", "1.7", "Invalid")
        transaction = {
            "reads": [{"table": PLAIN, "key": encode(KEY), "version": "2.8"}],
            "ranges": [{"table": PLAIN, "from": encode("m/"), "to": encode("m/~")}],
            "mutations": [{"table": PLAIN, "key": encode(OTHER), "put": encode("copy")}],
        }
        commit = {"id": "copy", "op": "commit", "args": transaction}
        self.add("transaction", "write", "b", commit, done("2.9"))
        self.add("lagging read", "read", "a", get("committed"), value("first", "1.2", "1.5"))
        pin = {"pin_id": 1, "at": "1.2"}
        self.add("pin", "pin", "a", {"at": "1.2"}, pin)
        self.add("past read", "read", "a", get("current", at="1.2"), value("first", "1.2", "1.2"))
        self.add("renewal", "pin", "a", pin, pin)
        latest = value("doomed", "2.8", "2.9")
        self.add("read after", "read", "a", get("current", after="2.8"), dict(latest))
        self.add("fresh read", "read", "a", get("linearizable"), dict(latest))
        self._ledger_reads()
        change = {"table": PLAIN, "key": encode(KEY), "value": encode("doomed")}
        origin = {"caller": "m", "request_id": "doomed", "outcome": done("2.8")}
        page = {"transactions": [{"txid": "2.8", "changes": [change], **origin}], "through": "2.8"}
        self.add("feed", "feed", "b", {"after": "1.6"}, page)
        changes = [
            {"found": True, "value": encode(text), "version": version}
            for text, version in [("doomed", "2.8"), ("second", "1.6"), ("first", "1.2")]
        ]
        history = {"changes": changes, "as_of": "2.9"}
        self.add("history", "history", "b", {"table": PLAIN, "key": KEY}, history)
        self.add("wipe", "fault", "", {"lost_disk": ["a"]}, {})
        for node in NODES:
            self.add(f"last {node}", "read", node, get("committed") | {"final": True}, dict(latest))
            self.add(f"digest {node}", "digest", node, {"at": "2.9"}, {"digest": "same"})

    def _ledger_reads(self) -> None:
        keys = [[AVAILABLE, X], [AVAILABLE, Y], [HELD, X]]
        values = [{"found": True, "value": of_counter(n), "version": "1.5"} for n in (65, 30, 5)]
        keys += [[POSITIONS, "m/VFY"], [POSITIONS, "n/VFY"]]
        values += [{"found": True, "value": of_counter(n), "version": "1.3"} for n in (-30, 30)]
        books = {"values": values, "as_of": "2.9", "committed": True}
        ask = {"via": "get", "keys": keys, "view": "committed", "books": True}
        self.add("books", "read", "b", ask, books)
        index = listing(HOLDS, "index") | {"payee": "n/"}
        self.add("index", "read", "b", index, rows("2.9", ("m/h", "1.5")))
        self.add("holds", "read", "a", listing(HOLDS), rows("2.9", ("m/h", "1.5")))

    def _races(self) -> None:
        again = done("2.10", duplicate=True)
        self.race("twin", (pay("twin", 1), pay("twin", 1)), (done("2.10"), again))
        parts = call("part", "capture", hold="m/h", amount=2), call("rest", "capture", hold="m/h")
        self.race("capture", parts, (done("2.11"), done("2.12")))
        one, other = (
            call(text, "amend", changes=[{"account": "m/x", "details": text, "if_revision": 1}])
            for text in ("one", "other")
        )
        self.race("amend", (one, other), (done("2.13"), done("2.14", decline="stale_revision")))
        shown = {"available": 64, "held": 0, "balance": 64, "revision": 2, "details": "one"}
        inquiry = call("inquiry", "account", account="m/x")
        self.add("inquiry", "write", "b", inquiry, done("2.15") | {"result": shown})
        position = done("2.16") | {"result": {"positions": {"VFY": 36}}}
        self.add("position", "write", "b", call("position", "positions", bank="n"), position)
        taken = {"error": "REQUEST_ID_REUSED", "outcome": "refused"}
        impostor = put("impostor") | {"request_id": "owner"}
        self.race("reuse", (put("owner"), impostor), (done("2.17"), taken))
        self.add(
            "java put", "write", "a", put("java") | {JAVA: True}, done("2.18")
        ).connection = 300
        for view in ("current", "committed"):
            ask, own = get(view) | {JAVA: True}, value("java", "2.18", "2.18")
            self.add(f"java {view}", "read", "a", ask, own).connection = 300
        through = pay("pay", 30) | {JAVA: True, GATEWAY: True}
        self.add("gateway killed", "write", "a", through, {"broken": "reset"}, NO_REPLY)
        self.add("gateway again", "write", "a", through, done("1.3", duplicate=True))
        self.add("details", "read", "b", listing(ACCOUNTS), rows("2.18", ("m/x", "2.13")))
        paid = [(f"m/n/{txid}", txid) for txid in ("1.3", "2.10", "2.11", "2.12")]
        self.add("payments", "read", "b", listing(PAYMENTS), rows("2.18", *paid))
        for name in ("status", "status again"):
            status = {"committed": "2.18", "confirmed": True, "oldest_available": "1.1"}
            self.add(name, "node", "a", {}, status)

    def _requests(self) -> None:
        self.add("look-up", "lookup", "b", {"request_id": "pay"}, done("1.3"))
        self.add("not yet", "lookup", "b", {"request_id": "late"}, {"error": "NOT_FOUND"}, 404)
        cancelled = done("2.21", decline="request_cancelled") | {"cancelled": True}
        self.add("cancel", "cancel", "a", {"request_id": "late"}, cancelled)
        self.add("cancelled put", "write", "b", put("late"), cancelled | {"duplicate": True})
        declined = done("1.4", decline="insufficient_funds", duplicate=True)
        self.add("late cancel", "cancel", "a", {"request_id": "big"}, declined)

    def _tallies(self) -> None:
        expired = {"error": "REQUEST_EXPIRED", "outcome": "refused"}
        for name, key, form, reply in [
            ("anonymous", "anonymous", "anonymous", done("2.22")),
            ("unknown", "unknown", "anonymous", {"error": "UNKNOWN", "outcome": "unknown"}),
            ("expiring", "expiring", "expiring", done("2.23")),
            ("late resend", "expiring", "expiring", expired),
            ("expired", "expired", "expired", expired),
            ("invalid handle", "handle", "submit", {"txid": "1.9", "status": "Invalid"}),
            ("first turn", "first turn", "transact", done("2.24") | {"turn": 0}),
            ("second turn", "second turn", "transact", done("2.25") | {"turn": 1}),
        ]:
            http = ERRORS.get(reply.get("error", ""), 200)
            self.add(name, "tally", "b", {"id": key, "form": form}, dict(reply), http)
        self.add("tallies", "tallies", "b", listing(TALLIES), rows("2.26"))
        for n, key in enumerate(["anonymous", "expiring", "first turn", "second turn", "unknown"]):
            self.tally(key, 1, f"2.{22 + n}")

    def tally(self, key: str, count: int, version: str) -> None:
        row = {"key": encode(key), "value": of_counter(count), "version": version}
        self["tallies"].reply["rows"].append(row)

    def _queries(self) -> None:
        def query(name: str, past: str, result: Json, kind: str = "query", **args: Any) -> None:
            ask = {"query": f"ledger.{name}", "args": args, "view": "committed", "past": past}
            self.add(name, kind, "b", ask, {"result": result, "declined": False, "as_of": "2.18"})

        amounts = {"2.10": -1, "2.11": -2, "2.12": -3}
        page = {"entries": [{"txid": i, "amount": n} for i, n in amounts.items()], "more": False}
        balances = {"opening": {"VFY": 100}, "closing": {"VFY": 64}}
        query("statement", "1.3", page | balances, account="m/x")
        found = {"payments": [{"txid": "1.3", "amount": 30}], "more": False}
        ask = {"query": "ledger.payment", "args": {"reference": "r"}, "view": "committed"}
        self.add("search", "query", "b", ask, {"result": found, "declined": False, "as_of": "2.18"})
        ended = {"holds": [{"txid": "2.12", "hold": "m/h", "how": "captured"}], "more": False}
        query("ended_holds", "0.0", ended, payer="m", payee="n")
        legs = [{"account": "m/x", "amount": -70}, {"account": "n/y", "amount": 70}]
        query("check_net", "", {"settles": False, "short": [{"key": X, "amount": 6}]}, legs=legs)
        self.add("lapsing", "setup", "b", call("o/h", "hold", hold="o/h"), done("2.19"))
        query("lapsed", "", {"holds": [{"hold": "o/h", "how": "expired"}]}, "lapsed")
        self.add("prying", "prying", "b", {"view": "committed"}, {"error": "FORBIDDEN"}, 403)
        self.add("traffic", "traffic", "b", {"caller": "o"}, {"identities": ["o"]})

    def _day(self) -> None:
        def write(name: str, txid: str, procedure: str, decline: str = "", **args: Any) -> None:
            self.add(name, "day", "b", call(name, procedure, **args), done(txid, decline=decline))

        def query(name: str, result: Json, **args: Any) -> None:
            ask = {"query": f"ledger.{name}", "args": args | {"bank": "d"}, "view": "committed"}
            reply = {"result": result, "declined": False, "as_of": "2.36"}
            self.add(f"day's {name}", "day_query", "b", ask, reply)

        payment = {"from": "d/a", "to": "e/a", "amount": 30}
        twice = [{"procedure": "ledger.transfer", "arguments": payment}] * 2
        write("open day", "2.28", "open", accounts=[{"account": "d/a", "balance": 10}])
        write("fund", "2.29", "fund", account="d/a", amount=5)
        write("limit", "2.30", "limit", account="d/a", credit=20)
        write("defund credit", "2.31", "defund", "insufficient_funds", account="d/a", amount=16)
        write("batch", "2.32", "batch", "insufficient_funds", calls=twice)
        write("on credit", "2.33", "transfer", **payment)
        write("freeze", "2.34", "freeze", bank="d", frozen=True)
        write("frozen", "2.35", "transfer", "bank_frozen", **payment | {"amount": 1})
        write("close", "2.36", "close", cycle="c")
        query("balances", {"balances": [{"account": "d/a", "balance": -15, "available": 5}]})
        query("cycle", {"txid": "2.36", "positions": {"d": {"VFY": -30}}}, cycle="c")
        entries = [
            {"txid": i, "account": "d/a", "amount": n} for i, n in (("2.29", 5), ("2.33", -30))
        ]
        balances = {"opening": {"VFY": 10}, "closing": {"VFY": -15}}
        query("statement", {"entries": entries, "more": False} | balances, cycle="c")
        thaw = {"procedure": "ledger.freeze", "arguments": {"bank": "d", "frozen": False}}
        cut = {"procedure": "ledger.limit", "arguments": {"account": "d/a", "credit": 0}}
        write("cut credit", "2.37", "batch", calls=[thaw, cut])
        write("passes on less", "2.38", "batch", calls=_passing_on(paid=10, passed_on=4))
        more = _passing_on(paid=10, passed_on=11)
        write("passes on more", "2.39", "batch", "insufficient_funds", calls=more)

    def _listings(self) -> None:
        ask = {"args": {"payer": "m", "payee": "n"}, "past": "1.3"}
        page = {"payments": [{"txid": txid} for txid in ("2.10", "2.11", "2.12")], "more": False}
        self.add("cursor", "payments", "a", ask, done("2.27") | {"result": page})
        outcome = done("1.4", decline="insufficient_funds")
        origin = {"procedure": "ledger.transfer", "caller": "m", "request_id": "big"}
        decline = {"txid": "1.4", "changes": [], "outcome": outcome, **origin}
        feed = {"transactions": [decline], "through": "1.4"}
        self.add("whole feed", "feed", "b", {"after": "1.3", "whole": True}, feed)
        signed = {"origin": "o", "size": 1, "root": "r", "at": "2.12", "voters": 2}
        proved = {"rows": [{"of": "2.10", "index": 0, "reaches": "r"}]}
        self.add("receipt", "receipt", "b", {"of": "2.10"}, signed | proved)
        backup = get("linearizable") | {"backup": True}
        self.add("backup", "read", "b", backup, value("java", "2.18", "2.27"))
        empty = self.add("empty disks", "fault", "", {"lost_majority": NODES}, {})
        self.add("waiting read", "read", "a", get("linearizable"), {"error": "UNAVAILABLE"}, 503)
        empty.end = len(self)
