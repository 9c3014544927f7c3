"""Pays exactly once through `tidemark gateway`, follows the account's events, and reconciles.

It reads one call a line from standard input, each with the bank's own unique request ID:

    {"request_id": "2030-01-31/1", "procedure": "ledger.transfer", "arguments": {"from": ...}}

After a crash, run it again on the same input. It needs only Python's standard library.
"""

import argparse
import codecs
import http.client
import io
import json
import os
import sys
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
PATIENCE_SECONDS = 120
LIST_BYTES = 128 * 1024
LISTS_IN_FLIGHT = 8


class Call(NamedTuple):
    """The line is sent as it came, so that the ledger judges it and nothing is rounded."""

    line: bytes
    fields: Json


class Gateway(NamedTuple):
    port: int
    token: str

    def ask(self, path: str, body: bytes | None = None) -> Json:
        """Sends the same bytes until the answer is final, also while the gateway restarts."""
        for _ in patiently():
            connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
            try:
                headers = {"Authorization": f"Bearer {self.token}"}
                connection.request("POST" if body else "GET", f"/v1/{path}", body, headers)
                reply: Json = json.load(connection.getresponse())
            except (OSError, http.client.HTTPException, json.JSONDecodeError):
                continue
            finally:
                connection.close()
            if "error" not in reply:
                return reply
            if not reply["retryable"]:
                sys.exit(f"{reply['error']}: {reply['message']}")
        raise AssertionError

    def pay(self, calls: list[Call]) -> list[tuple[Call, Json]]:
        """Gives each call with its final result, and resends those that have none yet."""
        final: list[tuple[Call, Json]] = []
        for _ in patiently():
            body = b'{"calls": [%s]}' % b",".join(call.line for call in calls)
            answered = list(zip(calls, self.ask("calls", body)["results"], strict=True))
            final += [(call, result) for call, result in answered if not result.get("retryable")]
            calls = [call for call, result in answered if result.get("retryable")]
            if not calls:
                break
        sys.stdout.write("".join(describe(call, result) for call, result in final))
        sys.stdout.flush()
        return final

    def balance(self, account: str) -> Json:
        """The account's balance, and the cursor of the events that follow it."""
        query = json.dumps({"account": account}).encode()
        reply = self.ask("query/ledger.account?view=linearizable", query)
        if reply["declined"]:
            sys.exit(f"{account}: {reply['result']['declined']}")
        return {"account": account, "balance": reply["result"]["balance"], "cursor": reply["as_of"]}


def patiently() -> Iterator[None]:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        yield
        time.sleep(0.1)
    sys.exit("no final answer, so run this again on the same input")


def describe(call: Call, result: Json) -> str:
    name = json.dumps(call.fields["request_id"])
    if "error" in result:
        # A refusal speaks only for its own attempt.
        return f"{name} {result['error']}, unless an earlier attempt paid: {result['message']}\n"
    # HTTP 200 and Committed are not enough: a decline has moved no money.
    verdict = result["result"]["declined"] if result["declined"] else "paid"
    return f"{name} {result['txid']} {verdict}\n"


def lists_of_calls(source: io.BufferedReader) -> Iterator[list[Call]]:
    """Each has whatever lines have come, so that none waits for a list to fill."""
    mark = codecs.BOM_UTF8
    while text := source.read1(LIST_BYTES):
        text += b"" if text.endswith(b"\n") else source.readline()
        yield [parse(line) for line in text.removeprefix(mark).split(b"\n") if line.strip()]
        mark = b""


def parse(line: bytes) -> Call:
    try:
        fields = json.loads(line.decode())
    except ValueError:
        fields = None
    if not isinstance(fields, dict) or not isinstance(fields.get("request_id"), str):
        sys.exit(f"this line is no call with a request_id, and was not sent: {line!r}")
    return Call(line, fields)


def pay_all(gateway: Gateway, source: io.BufferedReader) -> Iterator[tuple[Call, Json]]:
    in_flight: deque[Future[list[tuple[Call, Json]]]] = deque()
    with ThreadPoolExecutor(LISTS_IN_FLIGHT) as threads:
        for calls in lists_of_calls(source):
            in_flight.append(threads.submit(gateway.pay, calls))
            if len(in_flight) > LISTS_IN_FLIGHT:
                yield from in_flight.popleft().result()
        for rest in in_flight:
            yield from rest.result()


def place(cursor: str) -> tuple[float, ...]:
    """Orders IDs and cursors. A bare ID stands after all of its transaction's events."""
    return (*map(int, cursor.split(".")), float("inf"))


def movement(event: Json, account: str) -> int:
    """What an event adds to the account's balance."""
    if event["type"] == "payment":
        return event["amount"] * ((event["to"] == account) - (event["from"] == account))
    legs = [event] if event["type"] == "funding" else event.get("legs", [])
    return sum(leg["amount"] for leg in legs if leg["account"] == account)


def store(books: Json, file: Path) -> None:
    """The cursor and the balance change in one step, so a crash books no event twice."""
    draft = file.with_name(file.name + ".new")
    with draft.open("w") as out:
        json.dump(books | {"balance": str(books["balance"])}, out)  # As pay.mjs keeps it.
        out.flush()
        os.fsync(out.fileno())
    draft.replace(file)


def follow(gateway: Gateway, books: Json, file: Path, until: str) -> Iterator[Json]:
    """Books and gives the events from the stored cursor on, up to and with a transaction."""
    end = place(until)
    while place(books["cursor"]) < end:
        page = gateway.ask(f"ledger/events/page?after={books['cursor']}")
        events = [event for event in page["events"] if place(event["txid"]) <= end]
        books["balance"] += sum(movement(event, books["account"]) for event in events)
        books["cursor"] = min(page["cursor"], until, key=place)
        store(books, file)
        yield from events


def run(gateway: Gateway, account: str, file: Path, source: io.BufferedReader) -> None:
    if not file.exists():
        store(gateway.balance(account), file)
    books = json.loads(file.read_text())
    books["balance"] = int(books["balance"])
    if books["account"] != account:
        sys.exit(f"{file} has the books of {books['account']}")

    # An earlier run may have booked some of these transfers. Each other must be heard of once.
    booked, due, txids, refused = place(books["cursor"]), {}, {}, 0
    for call, result in pay_all(gateway, source):
        if "error" in result:
            refused += 1
        elif call.fields["procedure"] == "ledger.transfer" and place(result["txid"]) > booked:
            due[call.fields["request_id"]] = 0 if result["declined"] else 1
            txids[call.fields["request_id"]] = result["txid"]

    ledger = gateway.balance(account)
    # Other senders may use the same IDs, and under a grant ours is not the account's bank.
    heard: Counter[tuple[str, str]] = Counter()
    us = ""
    for event in follow(gateway, books, file, ledger["cursor"]):
        if event["type"] == "payment" and event.get("request_id") in due:
            heard[event["sender"], event["request_id"]] += 1
            us = event["sender"] if event["txid"] == txids[event["request_id"]] else us
    found = [
        f"{name} paid {heard[us, name]} times" for name, n in due.items() if heard[us, name] != n
    ]
    if books["balance"] != ledger["balance"]:
        found.append(f"the events lead to {books['balance']}, not to {ledger['balance']}")
    if refused:
        found.append(f"{refused} calls were refused; look up their request IDs")
    if found:
        sys.exit("\n".join(found))
    print(f"reconciled {sum(due.values())} payments; the balance is {books['balance']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account", help="the account to reconcile, such as north/ops")
    parser.add_argument("--port", type=int, default=7390, help="the gateway's")
    parser.add_argument("--token-file", type=Path, required=True, help="as the gateway names it")
    parser.add_argument("--books", type=Path, required=True, help="keeps the cursor and balance")
    options = parser.parse_args()
    gateway = Gateway(options.port, options.token_file.read_text().strip())
    with open(sys.stdin.fileno(), "rb", buffering=LIST_BYTES) as source:
        run(gateway, options.account, options.books, source)


if __name__ == "__main__":
    main()
