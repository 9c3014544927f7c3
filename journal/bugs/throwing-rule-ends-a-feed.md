# A read rule that refused by throwing ended other members' feeds

Kind: promise. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rule threw `FORBIDDEN` for other members' keys. Each member's events, and its feed of all tables, ended at the first such row.

**Cause.** A single read fails either way, so only feeds depended on the difference between throwing and returning false.

**Fix.** `Viewer` takes that error for a refusal of the row.

**Test.** `CommittedTailTest.aRuleThatRefusesByThrowingHidesOnlyThatRow`.

**Cost.** None.
