# A leader handed over to a node that was itself stopping

Kind: promise. State: fixed.

**Found by** a model testing the core on real nodes at eca52f2.

**How it showed.** Two nodes of one region were stopped 0.3 s apart, the leader last. It handed over to the other, which led while it closed and then exited. Commits stopped for an election, and up to three writes ended `UNKNOWN`.

**Cause.** A stopping node only kept from standing. A hand-over did not ask, and the node's one try to hand over was past.

**Fix.** Its acknowledgements say that it is stopping, so no leader chooses it, and `transfer-leader` to it is refused. If the hand-over was already on its way, it leads and passes the lead on, as one with a stalled disk does.

**Tests.** `HandOverTest.theLeadGoesToNoNodeThatIsStopping` and `aNodeThatGetsTheLeadJustAsItBeginsToStopPassesItOn`, both seen to fail without the fix.

**Cost.** A flag in peer protocol 6.

**Failed try.** Having it say that it has stalled. But `transfer-leader` waits for a stalled node, as `StalledDiskTest` requires, and must not wait for this one.

**Ruled out.** Refusing the hand-over. Its sender would wait 5 s for a successor, in many a stop of a whole cluster.
