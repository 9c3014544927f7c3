# What a follower spends on its banks, and the wait that it adds

**Decided:** an executor scans a batch one stage at a time before it runs any of it. A dense stream has no beat while the node has cores to spare. The beat is fully stretched at 85% of the cores, and proposals within a region are packed at the quick level. Runs stay off the client port's thread.
**Still holds:** yes, but for the stages. The aim was 5.5 µs for the executors and the port together, from 8.5 to 9.5. **It was missed.**
**Superseded by:** [deleting what showed no gain](deleting-unproved-gains.md), for the stages.

## The problem

On [the rig](rig.md) a follower took 23 to 27 µs for each transaction of the cluster, and had to get to 18. Its executors took about 5 of those, and its client port 3.5 to 4.5.
At 90,000 a second the excess was 0.70 to 0.88 times release 0.4.0's, against an aim of 0.6.

## Method

*The rig* ran on a quiet 32-core virtual machine (AMD EPYC, family 25). All its processes changed variant together every 1.3 s, so that the variants share a warm-up and a host.
*One node* is a lone node and its driver on five cores of a busy machine (family 26), at 35,000 writes a second with a stretched beat. That machine's speed moved by 70% within an hour, so its figures are shares of a profile, or multiples of the drain's time in the same run.
Profiles are async-profiler's, with the kernel. No run had a violation.

## The wait

The rig at 90,000 a second, three runs with about 5 s of each variant. Pairs are the excess at the median and at p99, in ms.

| Variant | First run | Second | Third | The follower, % of a core |
| --- | --- | --- | --- | --- |
| One thread, on a beat of eight writes, as before | 6.9; 26 | 5.4; 19 | 5.4; 14 | 290, 237, 243 |
| A beat of 0.16 ms | 6.8; 31 | 5.4; 18 | 5.1; 18 | 329, 249, 225 |
| A beat of 0.06 ms | 6.2; 26 | 5.1; 19 | 5.4; 20 | 279, 261, 259 |
| **No beat, and a thread for each of three loops** | **6.0; 15** | **4.9; 15** | **4.8; 13.5** | 327, 272, 245 |
| That, with executors that never rest | 6.4; 22 | 5.0; 18 | 4.4; 14.5 | 322, 290, 263 |
| The beat, and runs on the port's own thread | 9.8; 29 | 7.5; 22 | 6.5; 27 | 244, 232, 232 |
| No beat, and runs on each loop's own thread | 5.7; 15 | 5.0; 21 | 4.4; 13.5 | 308, 268, 266 |

- **The beat's length is not what costs. The single thread is.** It is about 60% busy, so writes and replies queue behind each other, and each of its stalls holds all connections. No shorter beat helped the p99.
- Without a beat the executors' rest spaces the proposals, so the leader does no more work.
- Runs on the loop's own thread spare a hand-off, and gain nothing over executors that never rest. They would also need a way to take the connections from a thread whose run blocks. See "Try beats and runs on the client port's own thread, in turns", and its revert.

The rule goes by the rate and not by the thread's busy time, which cannot be seen once the loops are apart. It begins at 18,000 writes a second and 60% of the cores, and ends at 14,000 or 75%. So a follower of a cluster at 40,000 a second keeps its beat, and gets no dearer.

### As built

Three later runs had about 9 s of each variant, and that day's changes to the other stages. The host withheld up to 3%.

| Variant | First run | Second | Third | The port; the executors, % of a core, in the third |
| --- | --- | --- | --- | --- |
| The beat | 4.9; 22 | 5.7; 17 | 4.8; 17 | 60; 41 |
| No beat, and a proposal for each of the leader's spacings | 4.7; 24 | 5.6; 17 | 4.4; 13 | 81; 45 |
| **No beat, and a rest of 0.25 ms** | **4.4; 12** | **5.4; 17** | **4.2; 13** | 81; 47 |
| No beat and no rest | 5.1; 20 | 5.2; 16 | 4.3; 15 | 85; 51 |

So dropping the beat gained only 0.1 to 0.3 ms this time, and the shorter rest 0.2 to 0.3 more. Over all six runs the median was lower without the beat in each. The p99 was lower in five, twice by less than like variants differ.
A node with cores to spare now sends up to two proposals for each spacing, as its beat did. At the rig's spacing that should be the third row, but it was not timed in that form.

## Each change to the cost

| Change | Gain by itself |
| --- | --- |
| A batch's arguments are touched, scanned and fingerprinted in stages, and its IDs' filter words are loaded together. A write is asked about itself once. A procedure's name is one known string | One node: the executors' time outside the procedures fell from 70% to 67%, or by 9% of the whole |
| The ID's look-up alone | 5.7% of the executors to 4.1%, with its prefetch |
| A head is compared with the one last sent by identity | 2.5% of the port to 0.7% |
| A write's waits are counted in one array, under the known name | 3.8% of the port to about 1.5% |
| A call's arguments are not copied again after parsing | 14% of the port's garbage |
| Names are checked by a table, the ledger's keys are built in place, the index of holds decodes only the payee, and a netting sorts nothing | Not timed by themselves. They had been about 5% of the executors |
| All of the above | One node, one pair: the executors from 3.9 to 3.3 times the drain, and the port from 4.8 to 4.3 |
| A get's keys are prefetched together, and use the catalog's tables | With up to 20 keys: 17.5% of the port to 14.3% |
| An event whose record has none of the node's names is not scanned for them | Not timed. The scan had been 10% of `feed` and `tail` |

**The rig did not confirm these.** At 175,000 a second, variants of 7 s each took turns in three runs. The host withheld a tenth of the time in two, whose backlogs ran across the variants.
In the third the executors took 70% of a core without the stages, 70% with the thorough level, and 67 to 71% in the four variants that had both changes. So each gain is there at most a few percent.
A stretch that is whole at 85% could not be told from one at 95%, since that follower was only 74% busy. It rests on the port's cost at each stretch, and on steps that fail at 82 to 86%.
That run took 21.1 µs on the follower, of which the executors 3.9 and the port 4.7, with an excess of 8.9; 29 ms.

Batches three times as long, and a second executor only after 6 ms, were among those four variants. Neither showed a gain. Nor did Netty's pooled allocator on one node.

### The stages by themselves

Each batch later drew by lot whether it was scanned in stages, on three overloaded nodes of a busy machine, and timed its runs. That compares like with like, which turns of seconds could not.
Batches that lost their processor were left out. These are the medians over the spans of 5 s after the warm-up, in one run.

| Writes in the batch | With stages, over without |
| --- | --- |
| 1, which has no stages | 1.00 |
| 2 to 7 | About 1.08 |
| 8 to 23 | About 1.03 |
| 24 to 64 | **0.97** |

So they gain a thirtieth of a run in the large batches of a node near its limit, which is about 0.1 µs of its 21, and lose in small ones. They now begin at 24 writes.

## What failed

**Batches while an executor has lost its processor.** Once any run is 2 ms old, each write gets an executor to itself. On an overloaded node half of all writes then ran singly, and the executors took 10.4 µs in place of 8.
I took the first for the cause of the second. Waiting for 20 ms brought the single runs down to 3%, and the executors still took 2.4 and 2.6 times `core`'s time, against 2.4 and 2.6. Recalls had doubled, and a write that has queued for long is cold anyway.
See "Go on with batches while an executor has only lost its processor", and its revert.

**Stages for the sake of the instruction cache.** Scanning and fingerprinting in a hot loop take 0.55 µs, and twice that in a node, so I expected stages to halve them. They recovered only the misses on data: the rest stayed at 3.5% and 3.7% of the executors.

The usual limits for inlining took a run in `ExecutorBench` from 9.25 to 8.82 µs, and the untouched sequencer from 3.67 to 3.57.

## What stands in the way

The rig's follower at 160,000 a second, with the changes of the table above but for the gets, and three profiles of 8 s:

| The executors, 4.4 to 5.3 µs | Share | The port, 4.6 to 5.0 µs | Share |
| --- | --- | --- | --- |
| Binding and the procedure | 28% | The kernel sends, receives and sleeps | 28% |
| Packing proposals, at the thorough level | 9% | TLS | 10% |
| The proposer's queue and lock | 13% | Netty | About 18% |
| Writing the run's flat form | 8% | Parsing, and encoding replies | 9% |
| Scanning and fingerprinting | 7 to 10% | Settling writes | 6% |
| Sending | 6% | Gets | 6% |
| Counters' tags and fetches | 6% | Signing heads | 4% |
| The request ID | 5% | The lab's status calls | 3% |

A miss of the cache takes about 0.25 µs on these machines, and a run has about five left. No method has over 3% of its own. A run of the mix needs its bytes scanned, hashed, copied three times and packed, which by arithmetic is about 3 µs in hot loops; it takes 16 to 19 on the rig.
So the executors are far from that floor, but the distance lies in some hundred places, and only a procedure that worked on bytes, without objects, would close much of it. No jar would gain by that.

These were weighed and not built. The gains are by the profile, for a transaction of the cluster:

| Idea | Gain | Why not |
| --- | --- | --- |
| Counters fetched for a whole batch | 0.2 µs. At 300 million keys, where fetching is 11% of the executors on seven machines, about 0.4 | A recall would have to give back runs that have finished |
| Our own TLS records and HTTP/2 frames under sessions | 0.3 to 0.5 µs | A second reader of untrusted frames, beside Armeria's |
| Calls parsed and replies encoded by hand | 0.2 µs, and a third of the port's garbage | A second copy of the wire format |
| The executor queues the writes, in place of the port | 0.15 µs | It changes who may find the proposer idle |
| Clients that hold their writes while the beat is stretched | Up to 45% fewer packets into a node, by arithmetic | Loopback charges those to the sender, so only separate machines can time it |
| Heads signed before their commit, and held back | 0.08 ms of each reply | A signature of what may yet be undone would exist |
