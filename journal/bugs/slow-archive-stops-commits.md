# A slow archive stopped commits

Kind: availability. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A follower returned after its peers had trimmed their logs, while the third node was down. With 500 ms for each request to the archive, commits stopped for 33 s, and with a hung archive for 20 s. A peer's copy took 2 s.

**Cause.** The node chose a replay from the archive by an estimate, and kept to it however slowly it went. Only each single request had a limit.

**Fix.** `Race` measures the way that is under way, and changes to the other once that would be quicker. [Catching up from the archive](../catching-up-from-the-archive.md#which-way-is-quicker) has the options.

**Test.** `RaceTest`, and `ArchivedStateTest.aReplayEndsAsSoonAsItsPaceAllowsNoMoreTime`.

With the fix, the tester's script saw the first commit after 8.2 s, on a busy machine. With a hung archive the node gave it up after 4 s, and had installed a copy 3.6 s later.

**Cost.** A slow archive still gets about 4 s to name its end, and 4 s to show its pace.
