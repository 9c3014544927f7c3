# An embedded store said `ROLLED_BACK` of a committed version, while another thread rolled back

Kind: wrong answer. State: fixed.

**Found by** a model testing the core at 0b9e599, with a fuzzer that had several threads.

**How it showed.** One thread asked `snapshotAt` for a committed version, while another wrote and rolled back. It got `ROLLED_BACK` 64 times in 125 rollbacks. A program that asks so whether its write survived would do it again.

**Cause.** `snapshotAt` reads the ends of the terms from a snapshot of the head, and the rollback had undone that one. `get` failed in the same way.

**Fix.** Both read again from the new head.

**Tests.** `RacingRollbackTest.aCommittedVersionIsNotCalledUndone` and `aGetReadsTheNewHead`, seen to fail without the fix.

**Cost.** None.

**Wrong guess.** A rollback between the check and the opening seemed able to show a later version under an undone one's number. A test of that passed on the old code, because the window remembers the terms since the opening. So no second check was added.
