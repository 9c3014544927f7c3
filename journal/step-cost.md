# What the leader's step costs, and why

**Decided:** a key is loaded once, as words, and a counter stays a number from the run to the entry. Runs have fixed-width fields. The leader links its writes in groups, as a follower does, and uses the arrays of proposals again. Sequencing stays on one thread, and the log's format stays.
**Still holds:** yes. The aim was a step of 3.3 µs on a slow host, and 1.5 µs less for a follower's `core`. **The step alone was not timed on such a host,** and is about 3.5 if the sockets take 2. **The follower's aim was missed:** it lost 0.2 to 0.3 by the replay, and nothing that showed on whole nodes.

## The problem

On [the rig](rig.md) the leader's step was full at 165,000 a second. It took 5.9 to 6.2 µs a transaction on a slow host, where [a replay](unfetched-counters.md) of the sequencer took 2.3.

## Method

A replay ran `ExecutorBench`'s stages with several builds in one process, which took turns every 2,000 transactions. It also packed each entry, since Zstandard is native code that no build changes.
The machine was a shared 32-core virtual AMD EPYC of family 26. **One build's time moved between 1.8 and 2.7 µs within minutes,** so compare only within a row. Each row is one run, and like builds differ by about 2%.
The machine has no counters of instructions, so `perf` sampled addresses, and the instructions were counted in the disassembly. The programs are in *Try encoding a group of runs at once, and touching their bytes ahead*, which was reverted.

## The gap

| Release before this page, µs | The sequencer | Packing the entry | Ratio |
| --- | --- | --- | --- |
| The replay | 1.77 | 1.06 | 1.7 |
| One real node at 70,000 a second | 2.67 | 1.25 | 2.1 |
| The leader of three on five crowded cores, at 16,000 | 5.3 | 2.65 | 2.0 |
| The leader of seven machines at 90,000, by shares of a profile | 3.4 | 1.8 | 1.9 |

**Most of the gap is the machine, since Zstandard slows down with the sequencer.** The rest, about a fifth, comes with a real node's smaller entries and its threads that sleep.

- **These machines have no third-level cache to speak of.** A chain of loads takes 24 ns each in 1 MB, and 165 in 4 MB. Loads that overlap take 11. So one miss that nothing hides is an eighth of a transaction. Without the prefetch of counters' slots the sequencer took 25% longer.
- **A core of its own** took 7% from a node's `core`, and the other threads then waited half as long again. Pinning without that took 5%, and doubled its own waits. Neither was built.
- **It is not the collector, nor inlining.** Far higher limits for inlining gained 4% against Zstandard. A run with the parallel collector showed nothing, but had no such reference.
- **The code was long.** A counter took about 1,500 instructions, most of them loading and checking the fields of slices, and a transaction has 7.3 keys with its request's row.

## Each change by itself

| Change | The sequencer | A follower's apply |
| --- | --- | --- |
| Counters as numbers; an encoder with one check of room for each write; rows stamped and dated in the entry; a hash of sixteen bytes at a time | 2.15 to 1.99 µs | None |
| That, with keys as words, fixed-width runs, and the leader's links in groups of 64 | 1.77 to 1.55 | 0.71 to 0.65 |
| Keys copied to the window from their words; the reader keeps names as words and counters as numbers | 0.95 times, and 0.99 in a run of the first part alone | 0.90 times |
| Keys of up to 47 bytes and names of up to 16 as words, as jars have them. Timed with the ledger's tables ten bytes longer | 0.94 times; none with the ledger's own | 0.93 times |

| On the links, for a transaction | Gain |
| --- | --- |
| A proposal is sequenced where it was expanded, in an array that is used again | 1,800 B less garbage on the leader, by counting |
| Packing keeps its arrays | 500 B less on the leader, and 2,100 for each run that a proposer packs, by counting |
| Proposals' matches are 7 bytes at least | Packing 2.1 to 1.95 µs and expanding 0.81 to 0.76, for 1 byte more. Small proposals gain nothing |

A run is now 915 bytes in place of 877, and still 282 when packed.

### On whole nodes

`bench rig --rate 160000 --seconds 10` ran three times in turn on a 32-core virtual AMD EPYC of family 25, with the first two rows of the first table. **Its host withheld 11 to 33% of the time,** so no run held the rate, and the waits say nothing. No answer was wrong.

| µs | Before | After |
| --- | --- | --- |
| The leader's `core` with its relief | 7.75; 6.61; 6.93 | 5.72; 5.38; 5.43 |
| Its packer, which also expands while there is no relief | 3.34; 3.07; 3.07 | 3.05; 3.25; 3.85 |
| The whole leader | 25.0; 24.2; 22.0 | 21.4; 21.1; 21.2 |
| The follower's `core` with its relief | 3.92; 4.90; 3.89 | 4.39; 4.12; 3.94 |

Only the second run before had no relief, like nearly all of those after, so like for like the gain is 1.1 µs, or a sixth. The follower's cores were 85 to 89% busy in every run, so **the follower now ends the rate.**

At 90,000 a second the rig ran three times in turn on a quiet host, for 8 s with 300,000 accounts. The build before lacked all of this page but the packing's arrays and matches.

| | Before | After |
| --- | --- | --- |
| Excess p50, ms | 5.12; 5.25; 4.74 | 4.64; 4.42; 4.38 |
| Excess p99, ms | 16.6; 15.2; 14.0 | 15.1; 14.1; 11.5 |
| `proposed` less 20 ms at the median | 3.07; 2.81; 2.54 | 2.54; 2.41; 2.41 |
| The leader's `core`, µs | 8.66; 8.40; 8.35 | 7.95; 7.82; 7.75 |
| The follower's `core` with its relief | 4.41; 4.39; 4.37 | 4.50; 4.22; 4.16 |

Both builds got quicker from run to run, so the last pair's 0.35 ms is the safer gain at the median.

## How it was checked

Twenty bugs were planted one at a time in the links of the window, the slots, the runs' reader, the encoder, the batch's reader and the spare arrays. The unit tests missed five, and got a case for each.
One of those would have been a wrong answer: a run that both read a counter and added to it was not checked against later writes. The simulator now overwrites a proposal's array when the leader gives it back.
`drill rollback` on three crowded nodes undid 97,759 versions in 7 ms. On seven nodes the whole drill found no violation. How soon its last client was told was not kept.

## What failed

| Idea | Result |
| --- | --- |
| Encoding a group's runs together, after all are validated, so that each loop's code is smaller | 1.02 times |
| Touching the next 16 KiB of a proposal; groups of 8 runs; touching an entry before it is applied | None, as twice before |
| Letting go of a group's bytes less often | At most 1% |
| Entries at level -1, or with matches of 7 | 0.35 or 0.1 µs less to pack, for 26 or 8 bytes more in each of three copies. On seven machines the tunnel takes about 80 µs a packet, so that would cost more than it saves |

**My wrong guess** was that half the instructions would take half the time. By my estimate they fell by 40%, and the time by an eighth when the host was quiet and by nearly a fifth when it was busy.

## The roofline, and what stands in the way

| Share of the sequencer | Encoding | The window | Reading runs | Prefetching slots and filters | Validating | Sealing | Declines and lost races |
| --- | --- | --- | --- | --- | --- | --- | --- |
| % | 22 | 18 | 17 | 11 | 10 | 7 | 4 |

A transaction touches about 40 lines of memory that no cache has, which is 0.3 to 0.45 µs if all overlap. The replay takes four times that, and no method has over 8% of it. Leaving counters out of the window altogether gained only 11%.

| Not built | Would gain | Why not |
| --- | --- | --- |
| All slots in one array | A slot's miss takes 18 ns in place of 33 in a loop by itself, which is 5% | Another thread would have to make its 256 MiB |
| A helper encodes the entry within a long step | Up to 18% of a full step, and nothing of the leader's whole time | The step no longer ends the rate |
| Entries carry the proposers' bytes | 22% of the step | They would be a quarter longer, which Zstandard takes back on every node. Passing on the packed bytes too needs a new format that holds refused runs |
| Sequencing each proposal as it arrives | About 0.15 ms of the wait | A batch would stay open while consensus takes input, which may append entries of its own |
| Voters tell their neighbours what they hold, so that a far node learns of a commit by itself | 10 to 20 ms for each far bank, by arithmetic | A write could be Committed before the leader knows, which linearizable reads and signed heads rule out today |
