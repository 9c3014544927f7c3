# An embedded `update` on a pinned virtual thread could hang for good

Kind: crash or hang. State: fixed.

**Found by** a model testing [the fix for reruns that lack a carrier](embedded-rerun-lacks-a-carrier.md), which caused it.

**How it showed.** With one carrier, a virtual thread updated a busy key from a class's initializer, which pins it. It never returned, and no other virtual thread ran again.

**Cause.** Its row went to another virtual thread, which needed the carrier that the waiter held. A rerun was not timed before it began, so nothing ended the wait. Nor was it timed between its end and its return to the sequencer. By the code, a row given to a caller that an `Error` had thrown out of the sequencer waited for ever too.

**Fix.** Both waits are bounded by the time limit and 15 s, which makes 20 s by default. The row then gets the retryable `UNAVAILABLE`, and has no effect.

**Test.** `StuckRerunsTest.anEmbeddedCallerThatNeverBeginsOrHandsItBackIsGivenUpOn`, whose two cases were seen to fail without the fix. The tester's program got `UNAVAILABLE` and went on, in three runs of three.

**Cost.** A row of virtual threads that gets no carrier for 20 s may be refused. The pinned waiter holds its carrier until then, and in some runs platform threads were blocked at the writer's lock for that time, probably behind a virtual thread that was next for it. If the waiter sleeps behind a `Lookout` that has no carrier, and no platform thread gets to the store, it looks only once a minute, so it can take minutes.

**Rejected.** Letting any waiter of the row take over a rerun that has not begun. It would spare the wait and the error, but the last two changes to who runs a rerun each made a new bug.
