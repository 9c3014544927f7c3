import io
import json
import tempfile
import unittest
from contextlib import redirect_stdout
from pathlib import Path
from unittest.mock import patch

from pay import Gateway, Json, run

PAID = {"txid": "2.7", "status": "Committed", "declined": False}
EVENT = {"type": "payment", "txid": "2.7", "from": "north/ops", "to": "south/ann", "amount": 5}
EVENT |= {"sender": "north", "request_id": "a"}


def pay(names: str, replies: list[list[Json]], events: list[Json], balance: int) -> list[bytes]:
    """Runs against made-up replies, from a balance of 9, and gives the lists that were sent."""
    calls = [json.dumps({"request_id": name, "procedure": "ledger.transfer"}) for name in names]
    answers = [
        {"declined": False, "result": {"balance": 9}, "as_of": "2.5"},
        *({"results": results} for results in replies),
        {"declined": False, "result": {"balance": balance}, "as_of": "2.9"},
        {"events": events, "cursor": "2.11"},
    ]
    with (
        patch.object(Gateway, "ask", side_effect=answers) as ask,
        tempfile.TemporaryDirectory() as folder,
        redirect_stdout(io.StringIO()),
    ):
        source = io.BufferedReader(io.BytesIO("\n".join(calls).encode()))
        run(Gateway(0, ""), "north/ops", Path(folder, "books"), source)
    return [call.args[1] for call in ask.call_args_list if call.args[0] == "calls"]


class PayTest(unittest.TestCase):
    def test_only_calls_without_an_outcome_are_resent_and_later_events_wait(self) -> None:
        declined = PAID | {"declined": True, "result": {"declined": "insufficient_funds"}}
        replies = [[{"error": "UNKNOWN", "retryable": True}, declined], [PAID]]
        sent = pay("ab", replies, [EVENT, EVENT | {"txid": "2.10", "request_id": "z"}], 4)
        self.assertEqual(["a"], [call["request_id"] for call in json.loads(sent[1])["calls"]])

    def test_a_payment_that_is_heard_twice_or_never_does_not_reconcile(self) -> None:
        for events, balance in (([EVENT, EVENT], -1), ([], 9)):
            with self.assertRaisesRegex(SystemExit, f"a paid {len(events)} times"):
                pay("a", [[PAID]], events, balance)

    def test_nor_does_a_balance_that_the_events_do_not_explain(self) -> None:
        with self.assertRaisesRegex(SystemExit, "lead to 4, not to 3"):
            pay("a", [[PAID]], [EVENT], 3)

    def test_a_refused_call_holds_up_no_other_and_fails_the_run(self) -> None:
        refused = {"error": "BAD_REQUEST", "message": "no amount", "retryable": False}
        with self.assertRaisesRegex(SystemExit, r"\A1 calls were refused[^\n]*\Z"):
            pay("ba", [[refused, PAID]], [EVENT], 4)
