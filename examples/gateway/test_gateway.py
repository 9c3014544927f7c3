import io
import ssl
import unittest
from contextlib import redirect_stderr, redirect_stdout
from unittest.mock import patch

from gateway import Gateway, pay_all


class GatewayTest(unittest.TestCase):
    def test_a_refused_line_whose_past_is_forgotten_holds_up_no_other(self) -> None:
        entry = {"txid": "2.7", "amount": -5, "sender": "north", "request_id": "g2"}
        page = {"entries": [entry], "more": False, "opening": {"EUR": 9}, "closing": {"EUR": 4}}
        replies = [
            {"error": "BAD_REQUEST", "message": "the amount must be above 0"},
            {"error": "TOO_OLD", "message": "release 0.1.0 forgot earlier requests"},
            {"txid": "2.7", "status": "Committed", "declined": False},
            {"declined": False, "result": page},
        ]
        lines = ['{"id": "g1", "amount": 0}', '{"id": "g2", "amount": 5}']
        gateway = Gateway(["https://127.0.0.1"], ssl.create_default_context())
        with (
            patch.object(Gateway, "_post", side_effect=replies),
            redirect_stdout(io.StringIO()) as printed,
            redirect_stderr(io.StringIO()),
            self.assertRaisesRegex(SystemExit, r"\Ag1 was refused[^\n]*\Z"),
        ):
            pay_all(gateway, lines, "north/ops", None)
        self.assertEqual("g2 2.7 paid\n", printed.getvalue())

    def test_a_refused_line_is_paid_only_if_its_id_made_that_very_payment(self) -> None:
        entry = {"txid": "2.7", "amount": -5, "sender": "north", "request_id": "a/../b"}
        entry |= {"counterparty": "south/alice", "currency": "EUR"}
        page = {"entries": [entry], "more": False, "opening": {"EUR": 9}, "closing": {"EUR": 4}}
        refusal = {"error": "TOO_LARGE", "message": "the body is over the limit"}
        found = {"txid": "2.7", "status": "Committed", "declined": False}
        replies = [refusal, found, refusal, found, {"declined": False, "result": page}]
        lines = [
            f'{{"id": "a/../b", "to": "south/{payee}", "amount": 5, "currency": "EUR"}}'
            for payee in ("alice", "bob")
        ]
        gateway = Gateway(["https://127.0.0.1"], ssl.create_default_context())
        with (
            patch.object(Gateway, "_post", side_effect=replies) as post,
            redirect_stdout(io.StringIO()) as printed,
            redirect_stderr(io.StringIO()),
            self.assertRaisesRegex(SystemExit, "may be another payment"),
        ):
            pay_all(gateway, lines, "north/ops", None)
        self.assertEqual("a/../b 2.7 paid\n", printed.getvalue())
        self.assertEqual("request/YS8uLi9i/cancel?keys=base64", post.call_args_list[1].args[0])
