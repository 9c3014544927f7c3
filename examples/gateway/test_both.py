"""Runs pay.py and pay.mjs as programs, against a stand-in for the gateway."""

import json
import shutil
import subprocess
import sys
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from pay import Json

HERE = Path(__file__).parent
PROGRAMS = {
    "python": [sys.executable, str(HERE / "pay.py")],
    "node": ["node", str(HERE / "pay.mjs")],
}
OPENING = 2**60 + 1


class Ledger(HTTPServer):
    """North pays from South's account, and South uses one of North's IDs as well."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.events: list[Json] = []

    def pay(self, sender: str, name: str) -> Json:
        txid = f"2.{len(self.events) + 1}"
        event = {"type": "payment", "txid": txid, "from": "south/b", "to": "east/c", "amount": 1}
        self.events.append(event | {"sender": sender, "request_id": name})
        return {"txid": txid, "status": "Committed", "declined": False}

    def answer(self, path: str, body: bytes) -> Json:
        if path == "/v1/calls":
            if b"\xef\xbb\xbf" in body:
                return {"error": "BAD_REQUEST", "message": "bad JSON", "retryable": False}
            names = [call["request_id"] for call in json.loads(body)["calls"]]
            results = [self.pay("north", name) for name in names]
            for name in names:
                if name.endswith("shared"):
                    self.pay("south", name)
            return {"results": results}
        newest = f"2.{len(self.events)}"
        if "events" in path:
            return {"events": self.events[int(path.split(".")[-1]) :], "cursor": newest}
        balance = OPENING - len(self.events)
        result = {"balance": str(balance) if "numbers=strings" in path else balance}
        return {"declined": False, "result": result, "as_of": newest}


class Handler(BaseHTTPRequestHandler):
    server: Ledger

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        answer = json.dumps(self.server.answer(self.path, body)).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(answer), answer))

    do_GET = do_POST


@unittest.skipUnless(shutil.which("node"), "needs Node.js")
class BothTest(unittest.TestCase):
    def setUp(self) -> None:
        self.ledger = self.enterContext(Ledger())
        threading.Thread(target=self.ledger.serve_forever).start()
        self.addCleanup(self.ledger.shutdown)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "token").write_text("secret")

    def assert_reconciles(self, program: str, books: str, mark: str = "") -> None:
        names = [f"{len(self.ledger.events)}-{end}" for end in ("own", "shared")]
        calls = [json.dumps({"request_id": name, "procedure": "ledger.transfer"}) for name in names]
        options = f"south/b --port {self.ledger.server_port} --token-file token --books {books}"
        done = subprocess.run(
            PROGRAMS[program] + options.split(),
            input=(mark + "\n".join(calls)).encode(),
            cwd=self.folder,
            capture_output=True,
            check=False,
        )
        left = OPENING - len(self.ledger.events)
        self.assertEqual((0, ""), (done.returncode, done.stderr.decode()), program)
        self.assertIn(f"reconciled 2 payments; the balance is {left}", done.stdout.decode())

    def test_a_payment_under_a_grant_is_reconciled(self) -> None:
        for program in PROGRAMS:
            self.assert_reconciles(program, books=program)

    def test_each_goes_on_from_the_others_books(self) -> None:
        books = {"account": "south/b", "balance": OPENING, "cursor": "2.0"}
        (self.folder / "books").write_text(json.dumps(books))
        for program in ("node", "python", "node"):
            self.assert_reconciles(program, books="books")

    def test_a_byte_order_mark_is_no_part_of_the_first_call(self) -> None:
        for program in PROGRAMS:
            self.assert_reconciles(program, books=program, mark="\ufeff")
