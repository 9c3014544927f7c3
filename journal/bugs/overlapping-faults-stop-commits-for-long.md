# Commits stopped for far longer than the second that was claimed for a lost leader

Kind: promise. State: not seen again for a lost leader.

**Found by** the project's own drills of release 0.1.0.

**How it showed.** A gap of 2.6 s in `chaos`, waits of 17 s when a leader died during a catch-up, and 9.7 and 34 s after a power cut.

**Cause.** The first two were never traced. After a power cut nothing can commit until the nodes have started again, and the README did not say so.

**What I ran.** `drill chaos` once, on three real nodes at 500 writes a second, on a busy machine. A killed leader stopped commits for 0.6 s. Killing every node, or cutting their power, stopped them for 13.8 and 11.6 s, which includes the
time for which the drill left them down. In the simulator, with seven nodes on three seeds, a leader that died during a follower's catch-up stopped them for 0.8 s, and they resumed 0.5 s after the power returned. I did not run the original rate.

**Fix.** No code. The README now names the power cut, and a majority that has to catch up, which no design could spare.

**Test.** `OutageTest.aLeaderThatDiesWhileAFollowerCatchesUpStopsCommitsForUnderASecond` and `commitsResumeSoonAfterEveryNodeIsBackFromAPowerCut`, which are new. They were not seen to fail.

**Cost.** None.
