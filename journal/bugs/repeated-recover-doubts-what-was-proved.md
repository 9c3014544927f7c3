# A half-done `recover` asked for a `--keep` when it was repeated

Kind: a needless refusal. State: fixed.

**Found by** an independent tester (a model), once, on real nodes, before 0.6.0 was released.

**How it showed.** The first node had gone on with nothing in doubt. The repeated command exited with 1 at the second node, which listed the log's last entry as in doubt. Nothing was lost.

**Cause.** A node that goes on gives up all floors of earlier terms, and its peers hear of that. The doubt was judged by the floors that still bind, so a floor that had proved the log's end no longer counted. A command that runs through hides this, since it tells the later nodes to keep whatever follows.

**Fix.** A floor that is being given up still proves the entries of a log that ends in its term. One of an earlier term does not count, because the log may have gone on from before it.

Not asking at all once a recovery is known to be under way was rejected. Nodes learn that from each other, so it does not show that the operator has seen this log.

**Test.** `LossyRecoverTest.whatWasProvedIsNotInDoubtWhenAHalfDoneRecoveryIsRepeated`, which showed the tester's refusal in the simulator.

**Cost.** None.
