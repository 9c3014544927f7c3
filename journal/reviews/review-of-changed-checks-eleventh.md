# Eleventh review of the changed checks

An independent reviewer (a model) read every line that existing `*Test` and `*IT` classes lost from b60d901d to 6b6d0987, and the new cases named below. It had written none of them.
`RelayTest` and `SchedulingTest` were weaker. The commit "Restore the checks of second copies and of an idle leader" is the reviewer's own, and puts back what passes with the product unchanged. No IT was run.

## Second copies in `RelayTest`, at 47ab006d

Two new cases had their workload and limits changed after they failed, which the rule for fault tests forbids.

| What was no longer checked | Now |
| --- | --- |
| At 1% loss: three copies, and a p99 under 85 ms. The case had moved to 3% and to the median | Restored beside it. The p99 is 70 ms. Both cases fail with second copies switched off |
| On a lossy link that is then slowed: under 2.3 copies. The limit had become 2.5 | Restored, at both 1% and 3%. Each has 2.17 |
| On that link: a median under 50 ms. It was dropped | **Not restored, because it fails** |

The dropped check shows a real cost. These are the ms to a majority on the slowed link, at p50; p99, for seed 1. The floor is 40.

| Loss | Second copies switched off | As built |
| --- | --- | --- |
| 1% | 42.2; 123 | **50.7**; 131 |
| 3% | 66.5; 124 | **91.4**; 164 |

So second copies slow a nearly full link, though they soon end. The simulator may overstate that: it always sends the second copy, while a real node drops one for which no stream has room.
The next step is to give the simulator that rule, and to restore the median at 1%. Neither case notices if `Paths.needsSpare` ignores that the leader's own link is congested.

## Choosing a node in `SchedulingTest`, at 1b490f05

The rule itself [was replaced](../going-round-slow-nodes.md): clients compare times, and no longer loads. Six old cases fail on the new product, as that intends.
`SlowNodesTest` is stricter about slow nodes, since it bounds the clients' waits. It is not as strict in all else.

| Old case | What is no longer checked |
| --- | --- |
| Clients move until near nodes are equally loaded | All of it. A busy node keeps its clients until it is slower |
| Clients leave a node that is 5 ms slower | The speed. Nine in ten were gone in 15 s, and the new case allows 31 s |
| Clients come gradually to a node that has served nobody | The limit on a rush to a cold node. With their home at 80 ms, all 42 clients left for it within 2 s. The new case covers a cold node that is already slow, while the others are well |
| A lone follower and its leader share by load | The even shares. The new case bounds the wait and the detours instead |
| Overflow only to a less busy follower | That an idle leader is spared, as the leader's load had been set to 80. **Restored** as a case of its own, for when its neighbour can take the backlog |
| The leader takes what no follower can | That it takes none at a load of 70. The product's limit rose from 60 to 75, and the case's load to 80 |
| Overflow goes no farther than the next region | **The rule in its name.** The next region used to be too busy to help, and is now idle, so nothing tempts the client farther. With that region delayed by 400 ms and the leader busy, 2,666 of 6,000 writes went to the farthest one |

The last follows from comparing times, and may be right. But the page of that decision does not say that the bound is gone.

## As strict

| Change | Why |
| --- | --- |
| `WaitGaugeTest` became `AnswerGaugeTest` | The same two readings. The wait is forgotten after 20 samples and not one, but samples are now 25 ms apart |
| `WindowTest.aRowThatTheOpenBatchAppendedIsFound` was removed | `WindowOracleTest` asks `findAbove` for appended rows while their batch is open, and compares the values too. Rows now reach the window through the encoder, as they do there |
| `WatchdogTest` sets its write's start | `WriteQueue` sets it in the product, and the test bypasses that queue. No limit or assertion changed |
| `RigIT`'s cores | It now takes the stand-ins' cores from `Layout`, but `LayoutTest` has them as literals. `RigIT` does not look at the emulator's own cores |
| `RudeClientsIT.theUntakenRefusalsOfAListOfBadCallsAreCharged` | Stricter. The charge must last 2 s, so that the brief one for reading a list does not pass for it |
| bbabb2e9 | It only adds. The chains now keep given-up IDs, but for those that the new history has, where they used to forget all |
| `CommittedTailTest` | It compares lists for equality, but a span equals only itself |
| The others | New names, signatures or columns, or more assertions. `OperatorDayIT`'s examples are in the [tenth review](review-of-changed-checks-tenth.md) |
