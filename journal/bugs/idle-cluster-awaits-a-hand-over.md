# An idle cluster gave no receipts after two signers had lost their keys

Kind: hang. State: fixed.

**Found by** the simulator, in 6 of 200 seeds with `--receipts`. No release had it.

**How it showed.** One node was replaced, and another was emptied just afterwards. All three went on signing, and none could give a receipt.

**Cause.** Since 4f5933df the leader waits ten heads for the earlier signers' hand-over before it names new ones. An idle cluster signs the same head again and again, so those ten never came.

**Fix.** The wait also ends once one head that names the present signers has been the newest for 10 s.

**Test.** Seed 17 of `SimulationTest.aFixedSetOfClustersSignsOnlyCommittedRowsAndProvesEachOfThem` failed without the fix.

**Cost.** None.
