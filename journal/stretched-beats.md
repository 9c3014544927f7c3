# Beats that follow the load

**Decided:** with cores to spare, a write waits for eight others and not for a whole millisecond. As a node's cores go from 75% to 95% busy, its beat and its proposals stretch by up to a third of a commit.
**Still holds:** the stretch does, and [the wait for eight was deleted](deleting-unproved-gains.md#the-beat-of-eight-writes). A dense stream on a roomy node now has no beat, and the stretch is whole at 85%.
**Superseded by:** [what a follower spends on its banks](runs-in-stages.md), for those two.

## The problem

Half of the client port's time goes by message and by wake-up. In 0.4.0 [its beat](front-beat.md) was always 1 ms. That was too long at 90,000 a second, where half of the cores are idle.
Near the limit it was too short, and once one thread was full it was dropped. So the port was dearest when cores were shortest.

## Method

A throw-away patch stamped every sixteenth write at ten places, in the driver and on the follower, which share a clock. Variants took turns every second within one run, and `schedstat` was read each second.
*The rig* is [`bench rig`](rig.md) on a quiet 32-core machine. *One node* is a lone node and the driver on five cores of a busy machine, with the beat forced on; like variants differ there by 3% in time.
No run had a violation. Compare figures only within a table.

## Where a write waits

The rig at 90,000 a second, 12 s of each variant. Pairs are the median and p99 in ms, and µs are for each transaction of the cluster.

| Stage | A beat of 1 ms | 0.5 ms | 0.3 ms | 0.5 ms on each of three threads | None |
| --- | --- | --- | --- | --- | --- |
| The call, until the client's turn | 0.09; 4.3 | 0.09; 4.2 | 0.09; 4.1 | 0.09; 4.1 | 0.10; 3.6 |
| Until the follower has read it | 0.46; 4.0 | 0.30; 3.4 | 0.23; 3.7 | 0.26; 1.7 | 0.12; 2.1 |
| Until it is submitted | 0.29; 2.4 | 0.19; 1.8 | 0.13; 1.6 | 0.10; 0.8 | 0.02; 0.5 |
| Until its batch begins | 0.26; 2.8 | 0.12; 2.9 | 0.10; 2.6 | 0.23; 2.2 | 0.20; 2.2 |
| Until its proposal leaves | 0.37; 1.1 | 0.33; 1.1 | 0.32; 1.1 | 0.33; 1.0 | 0.33; 1.1 |
| From settling until the loop has it | 0.36; 2.9 | 0.34; 2.4 | 0.32; 2.2 | 0.11; 1.1 | 0.10; 1.5 |
| Until the client has the reply | 0.41; 4.8 | 0.42; 4.8 | 0.41; 4.6 | 0.55; 5.0 | 0.52; 4.3 |
| **The sum of those medians** | **2.24** | **1.79** | **1.60** | **1.67** | **1.39** |
| From the proposal until it is settled, less 20 ms | 3.26; 13.4 | 3.55; 13.0 | 3.31; 13.4 | 3.30; 16.8 | 3.08; 11.3 |
| The whole excess, from the call | 6.73; 20.2 | 6.81; 18.9 | 6.22; 18.4 | 5.99; 20.1 | 5.37; 14.8 |
| The port; the whole follower, µs | 6.6; 27.8 | 7.0; 28.7 | 7.5; 29.7 | 11.4; 33.9 | 9.6; 32.6 |

- A beat costs its wait twice: in the socket, and again as the executor runs a larger batch.
- The period is the time in which eight writes come, so that a wake-up costs each write the same at any rate. It returns to 1 ms as the cores go from 60% to 75% busy.
- A short beat on each of several threads is dearer and slower than none, so loops that are not shared keep only a stretched one.
- **The first and last rows' p99 of 4 ms are the driver's.** That is one tick of the kernel. Its client threads waited for a core as long as they ran, with 62% of its cores idle.

Two more things took turns in that run, and gained nothing:

| Tried | Result |
| --- | --- |
| The client adds a thread after 0.3 or 0.1 ms, in place of 1 | Its two stages 0.57 ms to 0.58 and 0.52; the driver 44.9 µs to 46.0 and 49.9; the whole excess 5.99 to 6.20 and 6.40 |
| A second executor after 0.3 ms, in place of 2 | The wait for a batch 0.20; 2.9 to 0.18; 2.1 ms, and the whole 6.24; 18.4 to 6.17; 19.0 |

### As built

A later run on the rig, with that day's other changes, and 12 s of each variant. Its whole excess was 5.2; 16.3 ms.

| Variant | Excess from the call | The stages above, summed | The port; the follower, µs |
| --- | --- | --- | --- |
| A beat of 1 ms | 5.54; 19.0 | 1.84 | 6.9; 26.9 |
| **Eight writes** | **5.13; 14.6** | 1.47 | 7.1; 28.9 |
| No beat once the thread rests under 45% of the time, while cores are to spare | 4.67; 14.8 | 1.21 | 9.5; 31.2 |

In the same run the driver had seven cores apart from the stand-ins for one second in four. The excess was then 4.67; 13.6, against 5.35; 15.5 and 5.33; 17.2, and the p99 of the client's two stages fell from 4 and 5 ms to 0.8 and 1.7. Nice -15 gave 5.05; 17.7.

## The stretch

The rig at 150,000 a second, 4 s of each variant, on top of a beat of 1 ms:

| Stretch | The port, µs | Its wake-ups a second | `core`, µs | Executors, µs | Excess, ms |
| --- | --- | --- | --- | --- | --- |
| None | 6.2 | 2,680 | 2.7 | 5.4 | 9.1; 43 |
| 2 ms | 4.4 | 666 | | 5.5 | 12.7; 39 |
| 4 ms | 3.7 | 468 | 2.9 | 5.2 | 15.0; 48 |
| 8 ms | 3.4 | 258 | 2.5 | 5.7 | 22.0; 43 |

In one pair of searches, the first form of the rule (70% to 90%, and a quarter of a commit) took the capacity from 150,000 to 159,135. Single steps held up to 168,000 without it and 173,000 with it.
**That is a quarter of what an earlier experiment gave,** which had held 185,000 against 150,000 with all batches 4 ms apart. Only the port gains: executors cost the same for each write in any batch.

Replies wait for a stretched beat too, and a read's reply then leaves with those of the writes.

### The signal

The rejected ones were reasoned about, and not built.

| Signal | Verdict |
| --- | --- |
| How far the commit's delay exceeds its least | It needs no gauge. But it feeds itself, and one bank's contended keys or a lossy link would slow everybody on an idle node |
| How long writes wait for an executor | A longer beat makes larger batches, which wait longer, so it might never let go |
| How busy the port's thread is | It is 60% busy at a steady 90,000 a second, with half of the cores idle |
| The process's time over its cores | It misses a tunnel or a neighbour on the same cores. Kept only for a container's quota |
| **How busy the cores that the node may use are** | A stretch lowers it, so it lets go by itself |

Threads of low priority count for at most a third of the others' time, which is about the share of compaction, the index and the tree. Otherwise an audit that fills the idle cores would slow every write.
The stretch is bounded by the commit's time for the sake of callers in a closed loop, whose rate falls with every added wait. Whether writes stream is still judged by the usual period, or a trickle on a crowded machine would get a beat.

## When the cores are full

Steps failed with the follower only 0.82 busy on average. A flush fills the cores, the node leaves [the idle class](idle-class.md), and the port, which needs 0.6 of a core, gets an equal share with each storing thread.

Raising the port and the executors to nice -5 took one node on three cores from a p99 of 51 ms to 39, in turns of 3 s. It landed as "Serve a node's own clients ahead of its flushes", and was taken out again without a failure:
it also puts them further ahead of the compiler, the collector and a drain that has fallen behind. Putting the drain and the flushes at nice 5 while they keep up came next ("Lower the drain and the flushes, in place of raising the client port").
Its one search on the rig ran out of time on a host that withheld 62 s, so it has no figure, and it was taken out too. The search without it gave 165,000, and single steps held up to 175,000.

## What the port costs, and its roofline

One node, by async-profiler with kernel stacks. The columns are percent of the port's time, when it serves what a follower does at 90,000 and at 165,000 a second.

| Part | 25,000 writes a second, 200 connections, 1 ms: 25 µs each | 45,000, 85 connections, 6 ms: 12 µs each |
| --- | --- | --- |
| The kernel sends, receives and polls. On loopback a send also delivers | 30 | 27 |
| TLS | 10 | 11 |
| Netty's pipeline, buffers and HTTP/2 | About 14 | About 14 |
| Protobuf, both ways | About 7 | 15 |
| Signing heads | 9 | 4 |
| Sleeping and waking | 5 | 2 |
| Meters | 5 | 6 |
| Gets from memory | 3 | 4 |
| The lab's own status calls | About 4 | 5 |
| Sessions, credit, mailboxes and the rest | About 13 | About 12 |

The kernel, TLS and one signature for each watermark are the floor for this many messages: about 45%. **So the port is a little over twice its roofline, and no part of the rest is over a seventh.**
A connection carries a clump every 5 ms even near the limit, so a beat of 6 ms merges only about one and a half.

| Change | Gain |
| --- | --- |
| A head's tree is hashed once for each view, its header's token is made on demand, and its key's line is encoded once | Signing from 1.87 to 1.36 times Ed25519 itself, or 2% of the port |
| The rig asks for each node's status twice a second, in place of ten times | Each call held the loop for up to 2.8 ms, in code that is never warm. The port 11.4–12.0 to 11.2 µs, and on those crowded cores the p99 from 67–98 ms to 51. It helps any release alike |
| Our own TLS and HTTP/2 under sessions. Not built | At most a tenth of the port, or 0.35 µs of a follower at its limit |
| Replies and requests coded by hand. Not built | About 0.3 µs |
| A procedure's meters found once. Not built | About 0.1 µs |

## The answerer

On one node at 45,000 a second, 20 s of each, `answerer` took `core` from 6.5 to 5.9 µs for a write. It cost 1.2 µs itself, and 0.25 ms of the median.
It stays, since it starts only on a leader with many writes of its own under way, whose `core` limits the cluster.

## Open

1. **In one pair, `contended` at 20,000 a second cost the port 23.1 µs against 0.4.0's 20.5.** The cause is not known. A follower that serves under 8,000 writes a second has the same beat as before.
2. **No beat on a roomy node** gained on the median in both runs. It is one comparison in `Beat.review`. But the thread is about 45% busy in `steady` and `contended`, which must not get dearer, so measure those first.
3. **Give the rig's driver cores of its own,** in `Layout`. That takes 0.6 ms from any release's median, but may limit the rig's rate.
4. The shorter beat sends more proposals. The rig's leader did not notice, but a tunnel charges by packet.

## Wrong guesses

- **"The client's single thread is where writes queue."** Its stages are half a millisecond with any number of threads.
- **"Each loop should keep its beat when one thread is full."** That holds only for a stretched beat.
