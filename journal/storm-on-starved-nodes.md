# A storm on nodes that are short of processor time

**Decided:** all of a node's storming identities share one rate of starts. It falls while other banks' writes wait or the leader is full, and grows otherwise. A storm's waits are left out of what a node tells its clients.
**Still holds:** yes.
**Superseded by:** nothing. It follows [the race window](crowded-leader.md), which stays.

## The problem

Storms had been measured from nine identities, on nodes with cores to spare. `bench hot-keys` now takes `--storm-members` and `--node-cores`, and with many members on few cores the other banks waited for seconds.

Unless a row says otherwise, the runs had four voters: the leader on two cores and each follower on one, with thread pools for seven. The driver and its link emulator had two more.
Sixty banks wrote 16,000 a second, which leaves the followers 70 to 90% busy, and the storm kept 20,000 calls in flight. The machine was shared, so the usual excess p99 varied from 60 to 160 ms. **Every figure is a single run, and of 12 to 20 s unless it says otherwise.** None found a wrong answer.

## Where the other banks waited

A throw-away build summed each slow write's time in its node's queue, at the leader and in the commit. Nearly all of it was in the queue, for a turn on an executor. The leader's `sequence` stage stayed at 1 ms at p99.

1. **Turns are by identity.** With sixty storming identities, the largest bank got a sixty-first of the executors' time, and needs a fifth. On the leader the storm's calls from other nodes took turns too, and its own banks got about 50 writes a second.
2. **The race window did not see the shortage.** It goes by the leader's core thread, which has the highest priority and was 32% running while the node's cores were full. Its floor is also for each identity and node.
3. **The window began too late.** It needs 16 answers of reruns from each identity, and those are the answers that come last. About 10,000 calls stood at the leader.
4. **Clients fled from the storm's nodes.** A node tells its clients its mean wait for a commit, and the storm's 7 s were in that mean. The eastern followers' other writes fell from 3,000 a second to 150, and the two nodes that took them fell behind.

## The rule

`StormSigns` says who storms: an identity of whose writes over one in sixteen are dear, and most of whose starts in the last second met a queue, its own or the others'. A write that later ones overtake is charged at once.
`StormPace` gives those identities one rate. Every 25 ms it falls by a quarter if, for the second period in a row, a quarter of the other banks' writes took over 10 ms to run or the leader was over 90% busy. In a calm period it grows by 5%.
A leader whose own banks wait calls itself 100% busy, so no message changed. The storm keeps 100 starts a second on each node, and a thirty-second of the others' rate.

It limits starts, and not writes under way. A window for all would fill with the calls of one blocked procedure, and hold up calls on other keys.

## What was tried

| Variant | Members | The others' excess p99, ms | What went wrong |
| --- | --- | --- | --- |
| No pace | 60; 180 | 7,963; 11,878 | They also committed only 14,100 and 12,900 a second |
| A pace for those whom the race window holds; five voters on a core each | 60 | 1,482, and 2,365 with the mean mended. Without a pace: 2,843, 155 and 642 | Most of the storm was never recognised, and counted as others |
| Overtaken writes count while they have no answer, and the leader paces calls from other nodes; the same five | 60 | 2,511 | A large bank's few resends stood at the leader, and made it a storm |
| Each dear write is charged once | 60 | 8,122 | On the leader a duplicate counted as dear, so a bank that resent was taken for a storm, and resent more |
| Duplicates are cheap, and every contending identity is paced | 60; 180 | 227; 296, 394 | In one run of `contended` near its limit, p99 rose from 256 to 2,925 |
| Only those with a queue of their own are paced | 180 | 2,761; with that state kept for 5 s 3,963, 397, 1,981, 3,045 | `contended` was back at 256. But a storm's client keeps a few calls circling through whichever node is quick, where they have no queue |
| **A queue of the others counts too** | 180 | See below | |

The third and fourth rows show the danger of the rule: **a large bank that is taken for a storm gets a small bank's share of a trickle.** So it takes two signs, and a bank that has written much may have 32 dear writes in a row.
Two of the sixth row's runs let the rate fall after one bad period, and gave the best figure and the second worst. So the runs cannot tell what waiting for a second period costs. It is there because in `StormTest` a host's stalls otherwise throttle a storm that harms nobody.

A leader on one core is no model of a starved machine. Its core thread, at nice -10, leaves the executors next to nothing with or without a storm.

## As built

| Run, with 180 members in a storm | Excess p50; p99 without a storm, ms | With it | The storm's commits a second |
| --- | --- | --- | --- |
| No pace, 15 s | 10; 120 | 844; 11,878 | 10,685 |
| **With the pace, 45 s** | 5; 57 | **21; 329** | 4,231 |

That is just over the limit of 300 ms, and far from the aim of 1.2 times. The first 5 s had a wait p99 of 1.5 s, the next three spans 320 to 360 ms, and the last five 190 to 300, of which up to 90 are the distance.
[Five minutes on seven voters](limits-on-seven-machines.md#five-minutes-of-each), with three cores each, had 55 ms.

Client transactions hurt far less, since the turnstiles already hold their replies. With 1,800 contenders of 180 members, p99 was 261 ms without a pace and 210 with the fifth variant. The driver's two cores made only 2,300 to 2,900 attempts a second, and the final rule was not run with them.

`bench contended --seed 5` at 11,000 a second is near these nodes' limit. On warm nodes its excess p99 was 197 ms with the pace switched off, and 237 with it on.
**A first run, on nodes that had not yet compiled that traffic, had 1,910 ms with the pace holding writes,** and has no counterpart without it. So the pace may lengthen the waits of contending banks that overload a node by themselves.

## Not built

| Idea | Why not |
| --- | --- |
| The storm as one identity in the turns | The largest bank would then get no more than the storm, and executors that never rest still take the cores from the client port |
| Telling storms by procedure | It is learnt sooner, but another bank's call of that procedure would hold up all its writes behind it |
| A pace by the cores' load | Compactions and the compiler fill idle cores, and a host that withholds time does not show |
| Deleting the race window | It keeps the line at the leader short when nobody else suffers. Its part that goes by the core thread may now be needless, which was not tried |

## What is left

A flood of cheap writes from many identities still gets a share for each of them. A storm that starts takes about a second to be recognised on each node.

**A follower's banks still lose commits under an overload of the rig,** and nothing here changes that. It [may have got worse](fewer-wake-ups.md#what-it-all-cost-on-the-quiet-rig). By [the costs at the limit](overload-and-non-voters.md#non-voters), that follower spends 15 µs on each write of the cluster and 32 on each of its own, which are 28%.
If the other nodes commit 1.5 times as much, it has time for 0.6 of its own. So the result depends on how much more the leader and the others can take, which fits the 0.74 to 1.06 that [have been seen](overload.md).
Only slowing the other nodes for its sake would cure that, and then one slow follower would slow the cluster. A real client leaves such a node, and the rig's cannot.
