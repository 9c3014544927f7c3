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

**Cause.** On real nodes it was not traced. In the last run a node's log showed it losing its leader every second or two, as it must if either gets no processor for the lease of 400 ms. A node that has just started also needs far more
processor time than a warm one.

**Fix.** In part: [starved nodes allow for their own pauses](../slow-leaders.md), and no longer keep electing, and their leader decides without waiting for its lease. A longer lease would make every failover slower.

**In the simulator.** Each process runs for 50 ms at a time, and is paused in between. These are the longest gaps between commits on three nodes, in one exploring run each. Seven nodes were much the same.

| Pauses | No step | A hand-over | A restart of the leader |
| --- | --- | --- | --- |
| 100 to 200 ms | 0.5 s | 0.5 s | 1.1 s |
| 200 to 400 ms | 0.9 s | 1.3 s | 2.0 s |
| 250 to 500 ms | 1.7 s | 4.8 s | 5.0 s, three terms |

So the trouble begins where a pause can outlast the lease. With pauses of up to 700 ms, an idle cluster went through twelve terms in a minute.

**What remains.** With pauses of 250 to 500 ms, a hand-over now stops commits for under 2 s on each of 1,000 seeds. The leader's death stops them for over 3 s on half of the seeds.

**Tests.** In `OutageTest`, `nodesThatAreAllStarvedAlikeKeepTheirLeader`, `starvedNodesGoOnCommitting` and `starvedNodesGoOnCommittingThroughAHandOver` pass. `starvedNodesGoOnCommittingThroughARestartOfTheLeader` is a known issue.
With processors to spare, `handOversStopCommitsOnlyForMoments` finds gaps of 0.2 s on seven nodes.
That no write fails is [another page](hand-over-fails-writes.md).
