# Under light traffic, a leader whose link collapsed kept the lead for seconds

Kind: stall. State: fixed.

**Found by** an independent reviewer (a model), who saw that commits d9584b77 and 09c5a72a had changed a fault test's workload with no reason given.

**How it showed.** Both earlier workloads failed in the simulator. At 200 writes a second, the hand-over took 5.8 s with a link of 2,000 bytes a second, where the test allowed 2 s. With 8,000 it took 3.9 s, where the test allowed 3 s.

**A wrong guess** was that both cases took the slow rule. They had two causes.

- At 2,000, the [quick rule](../collapsed-links.md) did act. But writes paused only once the farthest follower had reported a queue of 100 ms, which took 205 ms. Each entry until then was sent up to three times, and the hand-over had to get all of that through the link.
- At 8,000, the neighbours' rate fell by only a quarter. The slow rule waits for a lag of a second, and then for another second.

**Fix.** Writes pause once the neighbours report a queue of 60 ms and every other follower reports any. The evidence for a hand-over on a halved rate is as before. A queue that stands for 0.8 s while the rate is below four fifths now causes one too.

**Test.** `SlowLeaderTest.aLeaderWhoseLinkCollapsesUnderLightTrafficHandsOver` has both workloads with their old limits. On four seeds the hand-over now takes 1.2 to 1.4 s and 1.8 to 2.0 s.

**Cost.** A short stall of the leader's link pauses writes sooner. That was not measured on real nodes.
