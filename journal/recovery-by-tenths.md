# Recovery from a silent leader, by tenths of a second

**Decided:** a new leader takes its helper threads at once, and no node calls itself full while an election's backlog drains. Clients test a silent node's neighbours at once, and return to a cold region gradually. The JVM's options stay.
**Still holds:** yes. The aim of 2 s at 90,000 writes a second was met in two runs of three on one machine. It has not been run again on seven.
**Superseded by:** nothing. It follows [an election's backlog](election-backlog.md).

## The method

`bench failover` ran on a 32-core virtual machine (AMD EPYC), with 200,000 or 300,000 accounts. A temporary patch had each node print its queue and its gate every 50 ms, and a script read its threads' times.
Seven nodes fill that machine at 100,000 a second, and so hide how fast a backlog could drain. The runs at 90,000 therefore used `--voters 4 --non-voters 1 --round-trips east-west=24,central-west=20`, which keeps three nodes in the east. No run had a wrong answer.

## Had it become slower?

A little. On seven nodes at 60,000 a second, in turn, 0.4.0 recovered in 1.92, 1.73 and 1.44 s, and the code before this page in 2.21, 1.84 and 1.83. The 2.8 to 7.2 s that had been seen once did not come again.
On seven machines at 70,000 the two took 6.7 and 5.8 s. Commits dipped there when the dead leader's links were dropped, which looked like the cause. But the host was withholding 2.5 of the new leader's cores just then, which led to [steadier leaders](steady-leaders.md).

## Where the time went

One run at 90,000 a second, which recovered in 1.86 s:

| After the freeze, s | Sequenced, thousands a second | What limits it |
| --- | --- | --- |
| 0 to 0.41 | 0 | The lease |
| To 0.5 | 3 | A pre-vote, a vote and the first commit, a round trip each. 45,000 writes wait |
| To 0.9 | 40, 53, 95, 123 | The leader's `core` runs or waits for a processor all the time, and gets its helpers only at the end. It discards about 370 compiled methods, and a follower 200 |
| To 1.3 | 132, 166, 156, 154 | The same thread. Nodes call themselves full, so arrivals fall to a tenth, and then 114,000 a second reach one follower |
| To 1.8 | 112, 163, 139, 177, 133 | That follower's executors. The other regions have finished |

At 170,000 a second from the first commit, recovery would take 1.1 s. That is the roofline of this sequencer.

## What was tried

| Change | `recovery_s` at 90,000 | Verdict |
| --- | --- | --- |
| None | 2.25; 1.86 | |
| No code is discarded (`PerMethodTrapLimit=0`), in the driver too | 1.66; 1.76 | Bounds what any rehearsal can gain, at about 0.3 s. It costs `core` a tenth all day |
| Profiles from a method's first call (`Tier0InvokeNotifyFreqLog=0`, `Tier0ProfilingStartPercentage=0`, `Tier3DelayOn=10000`), so that the start's own election is remembered | 1.77; 1.75 | Dropped. A follower discards 115 methods in place of 190, but the leader still 330, and the driver discarded none in these runs |
| None, an hour's work later | Timed out; 2.65; 1.75 | The host withheld much of the time in the first |
| **The three changes below,** in turn with that row | **2.06; 1.56; 1.56** | Kept |

The three were not timed one by one, so each has the sign in the trace that it was made for.

| Change | Its sign |
| --- | --- |
| A new leader has its packer and its relief at once, and not after three samples of its load | From 0.6 to 0.9 s it sequenced 116,000 and 112,000 a second, against 54,000 and 82,000. The run on a busy host had 72,000 |
| A node is not full while the backlog drains | Arrivals stay level after the first commit, and the two eastern nodes finish together |
| The oldest write is looked for once in 20 ms of an identity's arrivals | Looking for each had taken 9% of the executors' time, under the proposer's lock |

In the two quiet runs the gap was 0.51 and 0.52 s, and the median excess 1.17 and 1.26 times the healthy one. That median is of five seconds, the backlog included.

Profiles from a training run in the start cache were not tried: a node's first start has no cache. Counters that a new leader lacks showed as 3% of its `core` for making their slots, and about a tenth of the executors' time for fetching them.

## A lost region

A client tried the silent nodes in turn, and each cost it a timeout. In the client's model, with commits of 100 ms, the last write reached the next region after 561 ms, which is after the election. It now pings a silent node's neighbours at once, and that takes 316.
Seven nodes then lost the east at 70,000 a second with a gap of 0.64 s, and recovered in 1.98 s. That is one run. The two central nodes' executors ended it, while the west was idle.

When the region returned, all its clients went to the first node that named a leader. A client that has been elsewhere for 2 s now comes back by its looks, so that node gets under a quarter of them in its first half second.

## A starved leader

The aim of 200 ms is still missed, and [the roofline](going-round-slow-nodes.md#the-roofline) stands. Even with the vote held during the last commit, a western write would lose 65 ms before the hand-over, 80 in the vote and 130 in being sent again.
One `drill grey --full --cores 3 --rate 12000` gave 1,649 ms on a busy host, against 460 before. The simulator then showed that the new rule for successors kept a starved leader for 3 s among shaky hosts. That is mended, and the drill has not been timed since.
