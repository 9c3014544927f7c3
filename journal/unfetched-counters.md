# Counters that a run does not fetch, and why they do not change in place

**Decided:** a leader keeps the counters that it wrote in its term, and a run does not fetch those. The window, snapshots and rollback stay as they were. Counters are not changed in place.
**Still holds:** yes. The aim was 6 µs of a follower, and 0.8 of the leader's step. **Both were missed:** the follower gained about 1.4 on the rig, and [larger buffers](write-buffer-size.md) 0.9 more in a replay. The step gained nothing.
**Superseded by:** nothing.

## The problem

A transaction of the reference mix writes 4.4 counters, of which 1.9 are banks' positions. The plan was to give each counter a slot that is changed in place, with an undo ring, from the sequencer to the flush.
A stub of that, with no drain or history for counters, had taken a follower from 28 to 22 µs and the step from 4.2 to 3.4.

I first asked what a real one could remove. These are µs for a transaction of the cluster, from `ExecutorBench` on a million accounts and busy cores of a 32-core virtual machine (AMD EPYC).

| Work on counters, on a follower that serves 27.5% of the writes | µs | In place, it would |
| --- | --- | --- |
| Executors fetch them: 23% of a run | 1.05 | Go |
| Copying and linking them in the window | 0.35 | Become a slot and a ring entry |
| The drain decodes them again, and extends their rows | 1.1 | Go, if the window and the engine share the slots |
| The flush writes the hot cache | 0.5 | Go, but only while all counters fit in slots |
| The flush sorts them, and writes tables and undo blocks | 1.2 | Stay, as long as the stored formats do |
| Compaction | 0.5 or more | Stay |

The stub had also dropped the last two rows, and its 22 µs were read at a higher rate, where messages cost less.

## The options

| Option | Result |
| --- | --- |
| Slots and a ring in the window of every node | Not built. By the table, a follower gains what the chosen way gains. The step gains about 0.35 more, and a new leader starts warm. But every reader would race with rollback and eviction, and an old snapshot could lose its history |
| Slots and a ring from the drain to the flush | **Built as a prototype: 0.35 µs.** See below |
| No run ever fetches, and the leader reads its caches | Not built. It moves about 0.9 µs to the step, and a cold leader would hold up every write |
| Fetch for a whole batch of runs at once | Not built. About 0.6 µs by the profile, at any size. A batch can be recalled while its executor runs, so its runs would be patched while another thread sends them |
| **Slots on the leader alone, and their tags on every node** | Kept |

## What was built

- The slots are a cache of the writer's own, in which a key has one place. Rollback, a batch from the log, a new term and a replaced state all just empty it. **So nothing is undone and no reader sees it.**
- The place comes from a hash without a secret, so every node can keep two bytes for each slot that mirror the leader's. The simulator needs that too, since a seeded hash would change which runs fetch.
- A wrong tag costs only time. The leader looks in its window, and then in the engine's memory. If that fails too, the run goes back as a stale one does.
- The slots are made 2 MiB at a time, over a term's first million writes of counters. So a new leader never waits for 256 MiB, and for some seconds its followers fetch as they used to.
- A rerun always fetches, because later runs go on from its sums. So does a run that its procedure declines.

`UnfetchedCountersTest` checks late runs, and the priors in the log, against a plain map. It caught five of seven bugs that were planted in the slots, and got a case for the other two. The simulator catches two more.
It missed slots that outlive their term in 1,200 seeds, probably since one node seldom leads twice.
`drill rollback` ran on three nodes that shared four cores, with no violation: 12,360 versions were undone in 5 ms. Those cores could not build up its usual 60,000.

## The gain

The rig ran at 120,000 a second for 20 s, three times in turn. The new build also had the larger buffers, which show only in the flush. No run had a wrong answer. In the last new run every thread was cheaper, so it flatters.

| µs | Before | After |
| --- | --- | --- |
| The follower | 31.8; 32.0; 31.3 | 28.8; 29.7; 23.2 |
| Its executors | 6.94; 7.23; 7.20 | 5.61; 5.87; 4.36 |
| Its `core`, with its relief | 4.23; 4.32; 4.38 | 4.21; 4.37; 3.46 |
| The leader's packer, as proposals are shorter | 4.26; 4.07; 4.14 | 3.77; 3.81; 3.42 |
| The leader's `core`, with its relief | 7.19; 7.80; 7.86 | **7.92; 8.29;** 6.89 |
| Excess p99, ms | 31.9; 36.9; 31.7 | 27.1; **42.0;** 23.0 |

**The sequencer got dearer,** by 6% in `ExecutorBench`: a slot is a miss of the cache for each cold counter, and the window must still be written. The next table won that back, but was not timed on whole nodes.
At the design size four million slots hold about a third of the balances that are written, by arithmetic, so most runs still fetch one. That was not run.

## Tuning the sequencer

Builds took turns in one process on the same 1.6 million recorded runs. Like turns differ by 2%.

| Change | µs, against 2.27 to 2.30 unless it says | Verdict |
| --- | --- | --- |
| Copy and compare short keys by words | 2.40 to 2.26; a follower's apply 1.08 to 1.03 | Kept |
| One array for all slots | 2.14; 2.22 | Dropped: 256 MiB in one piece could stall a new leader, or not fit a small heap |
| Chunks of 16 or 32 MiB | 2.30; 2.37, with more look-ups in the engine | Dropped |
| Fetch the slots after each run is read, and not for 16 together | 2.38 | Dropped |
| Groups of 40 runs | 2.24 | Within the noise |
| A short way to read an unfetched counter, and to skip the search for missing ones | 2.25 | Within the noise |
| Touch a proposal's bytes ahead, after another thread has written them | 2.22 against 2.14 | Dropped. These cores share one cache, so a machine with several may differ |

In a real node's profile the slots are 16% of the sequencer. In `ExecutorBench`, finding counters in the window had been about 15%. Explaining a decline without streams, and decoding its bounds once, was not timed by itself. It had been 5% of the sequencer.

**A mistake that cost 7%:** with compact headers a byte array's first element lies at 12, and not at 16. So each slot lay across two cache lines, and the prefetch took the wrong one.

## In place from the drain to the flush

The commit "Try counters in place from the drain to the flush" has the prototype, and the programs that timed all this. A counter is one cache line, and its old state goes to a ring.
The flush sorts the changed slots, gathers the ring by counting, and writes tables and undo blocks with the engine's own writer. It has no readers, eviction, deletes, hot cache or ingestion, so it flatters.

A replay gave one engine 2 million recorded transactions without their record rows, on a million accounts. Each column ran beside the first.

| µs | The write buffer | In place | Counters thrown away |
| --- | --- | --- | --- |
| Drain | 1.38; 1.34 | 1.18; 1.16 | 0.82 |
| Flush | 1.11; 1.15 | 0.96; 0.96 | 0.41 |
| **Both** | **2.49; 2.49** | **2.14; 2.12** | **1.23** |

So it saves 0.35 of the stub's 1.26. Sharing the slots with the window would save the second decoding, the window's copy and the tags too, or about 1 µs in all.
For that the engine would hold what can be undone, and every scan, past read and spill would need a second way. It would also take 256 MiB of every node.

**My wrong guess** was that this work waits for memory. With 20,000 accounts, the drain and the sequencer cost as much as with a million.

## What limits it now

| Stage, for a transaction | µs | Its floor |
| --- | --- | --- |
| Executors on counters: the tags, and the fetches that remain | 0.3 | 0.1, for one miss of the cache in each run |
| Drain and flush of counters | 1.26 | 0.9, which is the prototype |
| The sequencer, by itself and warm | 2.3, of which encoding 0.55, reading runs 0.4, the window and slots 0.4, and waiting for memory 0.3 | No part is over 8% |
| Compaction of counters | 0.5 at two million accounts, and 3.2 at the design size | About 2 at that size |

The usual limits for inlining took the drain and the flush from 2.55 and 2.80 to 2.55 and 2.53. `Arrays.mismatch` for the record's phrases was worse, at 0.24 against 0.19.
Any large gain now needs a cheaper stored form of history, or less compaction.
