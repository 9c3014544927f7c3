# On a busy machine, hand-overs and restarts stop commits for seconds

Kind: promise. State: open.

**Found by** the project's own runs of release 0.1.0.

**How it showed.** A hand-over stopped commits for 2 s, and planned operations gave waits of 14 s.

**What I ran,** once each, with the nodes on 20 cores that other work shared.

| Case | Load average | Result |
| --- | --- | --- |
| Six restarts of three nodes, every other one of the leader, with three writers | About 40 | The longest gap was 174 ms, and none of 3,251 writes failed |
| `drill operations`, three nodes, 500 writes a second | About 50 | No violation. Gaps of up to 0.9 s around hand-overs, and one of 2.9 s in the rolling restart |
| The same with seven nodes and 3,000 a second | 60 to 170 | Two hand-overs failed, a restart took up to two minutes to settle, and the term reached 76 in eight minutes. I stopped it |

**Cause.** Not traced. In the last run a node's log showed it losing its leader every second or two, as it must if either gets no processor for the lease of 400 ms. A node that has just started also needs far more
processor time than a warm one.

**Fix.** None. A longer lease would make every failover slower.

**Test.** None shows it, since the simulator has no shortage of processors. There, `OutageTest.handOversStopCommitsOnlyForMoments` finds gaps of 0.2 s on seven nodes.
That no write fails is [another page](hand-over-fails-writes.md).
