# A handle stayed Pending on a cut-off leader

Kind: hang. State: fixed.

**Found by** an independent tester (a model), in 2 of 30 cuts.

**How it showed.** A handle was still Pending after 23 s, although the same client's `status` said Committed. It took a client of two nodes.

**Cause.** The client moves all that a stranded node holds, once. If the only other node had just refused something, the stranded one was picked again, and nothing tried a second time. The tester could not force that on real nodes. It does show against the client's model of a cluster, so it is a cause, though not proved to be the only one.

**Fix.** Whatever stays on a stranded node is offered to the others again each second.

**Test.** `SchedulingTest.aHandleLeavesACutOffNodeThoughTheOnlyOtherWasRefusingAtThatMoment`.

**Cost.** None.
