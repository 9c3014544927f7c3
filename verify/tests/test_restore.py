"""A restore cuts the record, and each way of getting it wrong breaks a promise."""

import unittest

from verify.checker.restore import check, surviving
from verify.checker.verdict import OF_A_RESTORE, Promise, Verdict
from verify.record import Json, Op


def write(name: str, txid: str, start: float) -> Op:
    reply = {"txid": txid, "status": "Committed"}
    return Op("write", "n", start, start + 1, {"id": name}, 200, reply)


def after(kind: str, ask: Json, reply: Json, http: int = 200) -> Op:
    return Op(kind, "n", 20, 21, ask, http, reply)


class RestoreTest(unittest.TestCase):
    def setUp(self) -> None:
        self.ops = {
            "kept": write("a", "1.5", 0),
            "lost": write("b", "1.6", 2),
            "lost read": Op("read", "n", 4, 5, {"view": "committed"}, 200, {"as_of": "1.6"}),
            "restore": Op("restore", "", 10, 11, {"to": "1.5"}),
            "kept fate": after("fate", {"txid": "1.5"}, {"txid": "1.5", "status": "Committed"}),
            "lost fate": after("fate", {"txid": "1.6"}, {"error": "LOST"}, 410),
            "feed": after("feed", {"after": "1.1"}, {"transactions": [], "through": "9000.7"}),
            "resend": write("b", "9000.7", 30),
        }

    def verdict(self) -> Verdict:
        verdict = Verdict({})
        check(list(self.ops.values()), verdict)
        return verdict

    def test_a_correct_restore_exercises_its_promises_and_breaks_none(self) -> None:
        self.assertEqual(set(), self.verdict().broken())
        self.assertTrue(all(self.verdict().exercised[promise] for promise in OF_A_RESTORE))

    def test_a_lost_write_counts_as_unanswered_and_a_lost_read_not_at_all(self) -> None:
        kept = surviving(list(self.ops.values()))
        self.assertEqual([True, False, True], [op.ok for op in kept if op.kind == "write"])
        self.assertNotIn(self.ops["lost read"], kept)

    def test_a_kept_id_is_called_lost(self) -> None:
        self.ops["kept fate"] = after("fate", {"txid": "1.5"}, {"error": "LOST"}, 410)
        self.assertEqual({Promise.RESTORED_IDS}, self.verdict().broken())

    def test_a_lost_id_is_called_invalid(self) -> None:
        self.ops["lost fate"] = after("fate", {"txid": "1.6"}, {"txid": "1.6", "status": "Invalid"})
        self.assertEqual({Promise.LOST_IDS}, self.verdict().broken())

    def test_a_resend_is_answered_with_its_lost_id(self) -> None:
        self.ops["resend"] = write("b", "1.6", 30)
        self.assertEqual({Promise.LOST_IDS}, self.verdict().broken())

    def test_the_feed_does_not_reach_into_the_archive(self) -> None:
        self.ops["feed"] = after("feed", {"after": "1.1"}, {"error": "TOO_OLD"}, 0)
        self.assertEqual({Promise.ARCHIVED_FEED}, self.verdict().broken())

    def test_a_restore_that_nobody_asked_about_fails_the_run(self) -> None:
        del self.ops["lost fate"]
        self.assertIn("lost-ids", self.verdict().not_exercised())
