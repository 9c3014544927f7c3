"""Each way of signing what is not Committed breaks a promise."""

import unittest

from verify.checker.facts import Facts
from verify.checker.receipts import check
from verify.checker.verdict import Promise, Verdict
from verify.record import Json, Op


class ReceiptsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.row: Json = {"of": "1.5", "index": 2, "reaches": "r3"}
        self.head: Json = {"origin": "o", "size": 2, "root": "r2", "at": "1.4"}
        self.receipt: Json = {"origin": "o", "size": 3, "root": "r3", "at": "1.6", "voters": 2}

    def broken(self) -> set[Promise]:
        ops = [
            Op("head", "a", 0, 1, {}, 200, self.head),
            Op("receipt", "a", 2, 3, {"of": "1.5"}, 200, self.receipt | {"rows": [self.row]}),
            Op("tx", "b", 4, 5, {"txid": "1.7"}, 200, {"txid": "1.7", "status": "Invalid"}),
        ]
        verdict = Verdict({})
        check(["a", "b", "c"], Facts(ops), verdict)
        return verdict.broken()

    def test_sound_heads_and_receipts_break_nothing(self) -> None:
        self.assertEqual(set(), self.broken())

    def test_a_head_of_a_write_that_was_applied_and_then_undone(self) -> None:
        self.head["at"] = "1.8"
        self.assertEqual({Promise.SIGNED_IS_COMMITTED}, self.broken())

    def test_a_tree_with_a_row_that_was_only_applied_when_it_was_signed(self) -> None:
        self.head |= {"size": 3, "root": "r3"}
        self.assertEqual({Promise.SIGNED_IS_COMMITTED}, self.broken())

    def test_two_trees_of_one_size(self) -> None:
        self.head |= {"size": 3, "at": "1.6"}
        self.assertEqual({Promise.SIGNED_IS_COMMITTED}, self.broken())

    def test_a_path_that_misses_the_root(self) -> None:
        self.row["reaches"] = "other"
        self.assertEqual({Promise.RECEIPTS}, self.broken())

    def test_a_receipt_that_a_minority_has_signed(self) -> None:
        self.receipt["voters"] = 1
        self.assertEqual({Promise.RECEIPTS}, self.broken())
