"""A bank's gateway: pays exactly once through any failover, then reconciles its statement.

It reads one payment a line from standard input, each with the bank's own unique `id`:

    {"id": "inv-1", "to": "south/alice", "amount": 2500, "currency": "EUR"}

After a crash, run it again on the same input. It needs only Python's standard library.
"""

import argparse
import base64
import http.client
import itertools
import json
import re
import ssl
import sys
import time
from collections import Counter
from collections.abc import Iterable
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]
PATIENCE_SECONDS = 120
SIGNED_HEAD = "Tidemark-Signed-Head"


class Gateway:
    def __init__(self, urls: list[str], tls: ssl.SSLContext) -> None:
        self._nodes = itertools.cycle(
            http.client.HTTPSConnection(urlsplit(url).netloc, timeout=15, context=tls)
            for url in urls
        )
        self._node = next(self._nodes)
        self._head: dict[str, str] = {}

    def pay(self, request_id: str, transfer: Json) -> Json | None:
        """Returns the Committed outcome, which may be a decline, or None if that is in doubt."""
        reply = self._post("call/ledger.transfer", transfer, {"Idempotency-Key": request_id})
        if "error" in reply and reply["error"] != "REQUEST_ID_REUSED":
            # A refusal speaks only for its own attempt. An earlier one may have paid, or yet may.
            print(f"{request_id}: {reply['message']}", file=sys.stderr)
            encoded = base64.urlsafe_b64encode(request_id.encode()).decode()
            reply = self._post(f"request/{encoded}/cancel?keys=base64", None, {})
            if reply.get("error") in ("TOO_OLD", "BAD_REQUEST", "TOO_LARGE"):
                return None
            # A cancel compares no arguments, so a payment that it finds may be another line's.
            reply["unmatched"] = True
        return require(reply)

    def statement(self, account: str, since: str | None) -> Json:
        """The last page, with the entries of all the pages."""
        entries: list[Json] = []
        query: Json = {"account": account, "since": since, "limit": 5000}
        while True:
            reply = require(self._post("query/ledger.statement?view=linearizable", query, {}))
            page = reply["result"]
            if reply["declined"]:
                sys.exit(f"{account}: {page['declined']}")
            entries += page["entries"]
            if not page["more"]:
                return page | {"entries": entries}
            query["cursor"] = page["next"]

    def _post(self, path: str, body: Json | None, headers: dict[str, str]) -> Json:
        """Sends the same bytes to one node after another, until the answer is final."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            try:
                if not self._head:
                    self._exchange("GET", "head", None, {})
                reply = self._exchange("POST", path, body, headers)
            except ssl.SSLCertVerificationError as error:
                sys.exit(f"{self._node.host}: {error}")
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                reply = {"error": "UNKNOWN", "message": str(error)}
            # HTTP 200 is not enough: an Invalid transaction has moved no money.
            unsettled = reply.get("error") == "UNKNOWN" or reply.get("status") == "Invalid"
            if not unsettled and not reply.get("retryable"):
                return reply
            self._node.close()
            self._node = next(self._nodes)
            time.sleep(reply.get("retry_after_ms", 100) / 1000)
        sys.exit(f"no final answer, so run this again on the same input. The last was {reply}")

    def _exchange(self, method: str, path: str, body: Json | None, headers: dict[str, str]) -> Json:
        """Shows the latest signed head, which stops a cluster that has gone back behind it."""
        self._node.request(method, f"/v1/{path}", body and json.dumps(body), headers | self._head)
        response = self._node.getresponse()
        if head := response.getheader(SIGNED_HEAD):
            self._head = {SIGNED_HEAD: head}
        return json.loads(response.read())


def require(reply: Json) -> Json:
    if "error" in reply:
        sys.exit(f"{reply['error']}: {reply['message']}")
    return reply


def unrepeated(fields: list[tuple[str, Any]]) -> Json:
    """Python would keep the last of two amounts, and the node would never see the other."""
    if len(dict(fields)) < len(fields):
        raise ValueError("it has a field twice")
    return dict(fields)


def parse(line: str, account: str) -> tuple[str, Json]:
    """Only ASCII is the same in a header, where an ID pays, and in a URL, where it cancels."""
    transfer = json.loads(line, object_pairs_hook=unrepeated)
    request_id = transfer.pop("id", None) if isinstance(transfer, dict) else None
    if not isinstance(request_id, str) or not re.fullmatch(r"[!-~]([ -~]*[!-~])?", request_id):
        raise ValueError('its "id" must be a string of printable ASCII, with no space at an end')
    if transfer.setdefault("from", account) != account:
        raise ValueError(f'its "from" is not {account}')
    return request_id, transfer


def is_debit_of(transfer: Json, txid: str, entry: Json) -> bool:
    due = (txid, transfer.get("to"), transfer["amount"], transfer.get("currency"))
    return due == (entry["txid"], entry.get("counterparty"), -entry["amount"], entry["currency"])


def differences(statement: Json, sent: dict[str, int], txids: set[str]) -> list[str]:
    """`sent` has what each request should have taken from the account, which is 0 if declined."""
    entries = statement["entries"]
    # Others debit the account too, as a payee does by a capture, under request IDs of their own.
    me = {entry["sender"] for entry in entries if entry["txid"] in txids}
    taken: Counter[str] = Counter()
    for entry in entries:
        if entry["amount"] < 0 and entry["sender"] in me:
            taken[entry.get("request_id")] -= entry["amount"]
    found = [f"{r} took {taken[r]}, not {due}" for r, due in sent.items() if taken[r] != due]
    [opening], [closing] = statement["opening"].values(), statement["closing"].values()
    if opening + sum(entry["amount"] for entry in entries) != closing:
        found.append(f"the entries do not lead from {opening} to {closing}")
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account", help="the paying account, such as north/ops")
    parser.add_argument("--url", required=True, help="the nodes' URLs, with commas between")
    parser.add_argument("--since", help="reconcile from this time, such as 2030-01-31T08:00:00Z")
    for name in ("--ca", "--cert", "--key"):
        parser.add_argument(name, required=True, help="a PEM file")
    arguments = parser.parse_args()
    tls = ssl.create_default_context(cafile=arguments.ca)
    tls.load_cert_chain(arguments.cert, arguments.key)
    pay_all(Gateway(arguments.url.split(","), tls), sys.stdin, arguments.account, arguments.since)


def pay_all(gateway: Gateway, lines: Iterable[str], account: str, since: str | None) -> None:
    sent: dict[str, int] = {}
    txids: set[str] = set()
    doubts: list[str] = []
    unmatched: list[tuple[str, str, Json]] = []
    for number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            request_id, transfer = parse(line, account)
        except ValueError as error:
            sys.exit(f"line {number} was not sent: {error}")
        outcome = gateway.pay(request_id, transfer)
        if outcome is None:
            doubts.append(f"{request_id} was refused; see the statement for any earlier attempt")
            continue
        sent[request_id] = 0 if outcome["declined"] else transfer["amount"]
        txids.add(outcome["txid"])
        if outcome.get("unmatched") and not outcome["declined"]:
            unmatched.append((request_id, outcome["txid"], transfer))
            continue
        verdict = outcome["result"]["declined"] if outcome["declined"] else "paid"
        print(request_id, outcome["txid"], verdict, flush=True)

    statement = gateway.statement(account, since)
    for request_id, txid, transfer in unmatched:
        if any(is_debit_of(transfer, txid, entry) for entry in statement["entries"]):
            print(request_id, txid, "paid")
        else:
            doubts.append(f"{request_id} was refused, and {txid} may be another payment of that ID")
    if found := doubts + differences(statement, sent, txids):
        sys.exit("\n".join(found))
    print(f"reconciled {len(statement['entries'])} entries; closing balance {statement['closing']}")


if __name__ == "__main__":
    main()
