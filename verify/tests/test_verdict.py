"""A run passes only if it tested every promise and broke none."""

import unittest

from verify.checker.verdict import Promise, Verdict, exit_code


class ExitCodeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.verdict = Verdict({})
        for promise in set(Promise) - {Promise.LOST_DISK}:
            self.verdict.expect(promise, True, "")

    def test_a_promise_that_was_never_exercised_fails_the_run(self) -> None:
        self.assertEqual(exit_code([self.verdict], []), 3)

    def test_it_can_be_excused_by_name(self) -> None:
        self.assertEqual(exit_code([self.verdict], ["lost-disk"]), 0)

    def test_a_broken_promise_cannot_be_excused(self) -> None:
        self.verdict.expect(Promise.LOST_DISK, False, "")
        self.assertEqual(exit_code([self.verdict], ["lost-disk"]), 1)

    def test_a_later_round_can_exercise_what_the_first_missed(self) -> None:
        later = Verdict({})
        later.expect(Promise.LOST_DISK, True, "")
        self.assertEqual(exit_code([self.verdict, later], []), 0)

    def test_a_later_round_cannot_undo_a_violation(self) -> None:
        broken = Verdict({})
        broken.expect(Promise.LOST_DISK, False, "")
        self.assertEqual(exit_code([broken, self.verdict], ["lost-disk"]), 1)
