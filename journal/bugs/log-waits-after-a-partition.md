# After a partition, the log stood still for 8 s

Kind: promise. State: fixed.

**Found by** a developer (a model), with real nodes behind the link emulator, while tracing [a region's return](../a-region-returns.md).

**How it showed.** Two nodes were cut off for 30 s. They heard their leader within a second of the healing, but got no entry for another 11 to 19 s, in three runs of three. Those runs had a lease of 1 s. With the default of 400 ms, the wait is at most 8 s.

**Cause.** All that was on its way had gone with the closed connections, but still filled the leader's window. Some messages had arrived just before the cut, and were acknowledged after it. So the link seemed to need 30 s for a message, and was given the longest patience that there is.
The one repeat that the budget allowed was dropped, since the streams for entries connect after the one for heartbeats.

**Fix.** When a follower answers after a second of silence, the leader forgets its window and its delays, as it does for a new boot. In both cases it begins with four messages, and doubles them with each round trip.

**Test.** `InflightsTest.afterALongSilenceWhatWasOnItsWayIsSentAgainAtOnceButFewMessagesAtFirst`. Two scenarios in the simulator passed without the fix, for a reason that was not traced, and were dropped.

**What is left.** Those first messages can still meet streams that are not yet connected, which costs one or two seconds.
