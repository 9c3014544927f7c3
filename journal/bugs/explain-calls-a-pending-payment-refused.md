# `explain` called a Pending payment Refused

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on three real nodes of release 0.5.0.

**How it showed.** An attempt got `UNAVAILABLE`, and its resend stayed Pending while the followers' disks stalled. `explain --bank` said "Refused", and the payment then committed. With no earlier refusal, `explain` and the look-up both said that it had not run.

**The cause.** A node notes an attempt only when it ends, and a look-up sees only what is Committed. So nothing showed a Pending attempt, and the last note was taken for the last word.

**The fix.** Each node also names the transaction that has the request ID in its memory, where every Pending one is. `Explainer` asks for the status of every ID that any node or note names, and an open one outweighs every refusal.
A refusal now comes with the advice to resend only under the same ID, since an attempt may still be on its way. The look-up says "is not Committed", which is all that it knows.

Noting each write when it turns Pending would have cost every write on the main path. Letting the look-up wait for a Pending attempt would have made it hang just when it is needed, and a follower may not hold the attempt.

**The test.** `SlownessIT.explainNamesThoseForWhomAPendingWriteWaits`.
