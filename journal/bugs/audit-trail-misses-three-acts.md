# The audit trail missed acts after an upgrade, a restore and a failed hand-over

Kind: security. State: fixed.

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an upgrade from 0.2.0, `cert issue` reported nothing and gave no warning | A folder without the file `history` was taken for one whose cluster has never run | That holds only if the cluster's ID shows that it began on 0.3.0 or later | `UpgradedFolderIT` |
| An administrator who was made while the cluster was down was not in the restored cluster's trail | `init --from` did not look at `unreported/` | It copies those acts. The parent keeps them too, as the restore may be a rehearsal | `InitCommandTest.actsThatWaitForTheAuditTrailGoOnWaitingInASuccessor` |
| A transfer to a paused node ended the leader's term, was called refused, and left no row | Its timeout was `UNAVAILABLE`, which means that it had no effect | Once the leader has stepped down, the answer is `UNKNOWN`, which the trail keeps | `HandOverTest.aTransferThatEndsTheLeadersTermAndThenFailsIsNotCalledRefused` |

**Rejected.** Asking the nodes from every folder: each `cert issue` before the founding would wait for machines that do not run yet.

**Cost.** The client no longer repeats such a transfer by itself.
