# A take-over that had stopped production was reported as refused

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `archive take-over` on a rehearsal without a majority ended with `UNAVAILABLE`, which means no effect. Yet production had stopped, and the audit trail had no such act.

**Cause.** The node stored its record, and then failed to commit the parent's revocations. Every such failure was `UNAVAILABLE`, and the trail drops refused acts.

**Fix.** A take-over first needs a majority of its own cluster. From its first effect on, a failure is `UNKNOWN`, which the trail records. The Java client keeps that answer to any administrator's act, even if a later attempt is refused.

**Test.** `ArchiveOwnerIT.aRehearsalWithoutAMajorityTakesNothingOver` and `AdminCommandTest`.

**Cost.** One round to a majority for each take-over.
