# After a rollback and a reopening, the embedded store showed another transaction's row under the undone ID

Kind: wrong answer. State: fixed.

**Found by** a model testing release 0.1.0.

**Fix.** Version 0.2.0 had mended it: the store keeps where each term began. It also refuses a `rollback()` after a `commit()` that threw.

**Test.** `EmbeddedStoreTest.aRolledBackVersionIsRefusedAlsoAfterReopening` and `aRollbackAfterAFailedCommitDoesNotPretend`. They were not
run on 0.1.0.
