# From a proposal to its commit, at the peak

**Decided:** the packer takes entries of 48 transactions or more at any load. A leader tells a new watermark before it makes the next entry. A stream whose pace holds bytes back is passed over. Entries stay as far apart as they were, at Zstandard's level 1.
**Still holds:** yes.

## The problem

On [the rig](rig.md), release 0.4.0's excess at 90,000 a second was about 8 ms at the median and 20 to 35 at p99. Medians of five stages said little of where, and nothing of the slowest writes.

## Method

A throw-away patch stamped every fourth write at 14 points in the driver and the nodes, on the machine's one clock, and read every thread's `schedstat` each 40 ms.
It also switched all processes between variants every 1.2 to 3 s, so that they share a warm-up. A variant thus has 3 to 7 s of one run. No run had a violation. The tools are in *Keep the tools that traced the commit path*, which was reverted.

There were two 32-core AMD EPYC virtual machines. The *quiet* one ran 0.4.0's write path on the rig as it was. The *busy* one ran `e83aaeb7` on the mended rig, and its host withheld up to 5% of the time.
**On the busy one, like variants differ by a third,** so only a stage that moves against its neighbours says anything there.

## Each millisecond of 0.4.0

These are means, in ms, over the writes around the median and around p99, in four runs on the quiet machine.

| Stage | Median | Slowest | What is in it |
| --- | --- | --- | --- |
| The driver makes the write | 0.12 | 0.2 | |
| Until the proposer has it | 1.3 | 4.7 | The client's turn, and the client port's beat |
| Until its proposal leaves | 0.9 | 2.5 | The runs of its batch |
| Until the leader has read it | 0.4 | 1.8 | A wait for `core`, which is 80% busy |
| Until its entry is begun | 0.24 | 0.7 | The spacing |
| Sequencing | 0.3 | 0.9 | About 85 writes |
| Packing and sending | 0.4 | 1.4 | |
| Until the voter has expanded it | 0.9 | 2.2 | 0.25 of jitter, and the emulator |
| Until its acknowledgement leaves | 0.4 | 0.9 | Two wake-ups, and applying. This voter's disk is memory |
| Until the leader has read that | 0.95 | 2.1 | 0.25 of jitter, the emulator, and a wait for `core` |
| Until the watermark leaves | 0.4 | 1.4 | The next entry, which the same step made first |
| Until the follower has read it | 0.26 | 0.7 | |
| Until the client has the reply | 1.25 | 2.8 | The beat, and the client's turn |
| **All** | **7.9** | **22** | |

**The slowest 1% wait for no one thing.** They come in about 35 stretches of 10 to 140 ms in 20 s, in which most stages take two or three times as long. A flush, the drain, the collector's workers or the compiler was at work in each.

- **It is not the collector's pauses.** A node stops 1.2 times a second, for 0.5 ms on average and 4 at most. A heap of 8 GiB cut that to a quarter, and the p99 stayed at 20.5 ms.
- **It is seldom a lost packet.** Those were about a twentieth of the slowest 1%. Another 3% of all writes commit by the stand-in that is 4 ms farther, which seven nodes would not.

## The rig's own part

| Found | Mended by | Effect |
| --- | --- | --- |
| The emulator's threads ran for 76% of a core, and waited to run for 62% | Polling on two cores of their own | The two crossings took 0.8 and 0.7 ms on the quiet machine, and 0.6 each on the busy one, both with the packer |
| The measured banks shared client threads with the stand-ins' clumps | Threads for each node's banks | Not measured by itself |
| A node on 5 of 32 cores never counted as busy, so [its priorities](idle-class.md) were off | Counting only its allowed cores | The follower's three stages in the slowest writes took 7.8 ms, against 9.7 to 10.5 in three runs without. No gain showed within one run on the busy machine |

The first two apply to any release that is measured. **The third is a gain only for confined nodes:** 0.4.0 has its priorities on a machine of its own, and lacks them on the rig.

## Each change by itself

*Between nodes* is the sum of the nine stages from a proposal's leaving until its watermark is read, at the median, in ms.

| Change | Where | Without | With |
| --- | --- | --- | --- |
| **The packer always on** | Quiet, 90,000 | 4.24, with the leader's threads at 93% of a core | 3.41, at 117% |
| | Busy, 90,000 | 7.67, at 111% | 4.45, at 131% |
| | Busy, seven nodes at 40,000 | 3.55 and 4.14 in like variants, at 92% | 3.25, at 110% |
| **Telling first,** without the packer: the wait for the watermark to leave | Busy, 90,000 | 2.06 | 0.55 |
| | Busy, seven nodes at 40,000 | 0.27, and 0.17 for an entry | 0.18, and 0.25 for an entry |

0.4.0 took its packer above 92% and dropped it below 68%, so at 90,000 it did both all the time, and was no better than without (4.41).
Load cannot tell 40,000 from 90,000, since a thread that every message wakes is 80% busy at both. The size of an entry can. So entries of 48 transactions or more go to the packer, which is most of them at 90,000 and few at 40,000. **That rule was not timed as such,** only the packer always on.

**The first rule went by bytes,** from 16 KiB. `contended` at 20,000 a second has such entries with few transactions, and in one pair against 0.4.0 its leader's packer went from 2.2 to 11.1 µs, while `core` fell only from 39.9 to 37.2.
Counting transactions undid that: in one more pair the packer took 4.9 µs in 0.4.0 and 2.6 now, and `core` 36 in both.

Telling first pays only while steps are long. It costs a step that makes no entry, and never two in a row.

### All together, against 0.4.0

Two pairs ran in turn on the mended rig, for 15 s at 90,000 a second. `43df7234` also has the changes to the client port and the store.

| | Excess p50 | p99 | `proposed` less 20 ms, p50 | The same at p99 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 8.3; 7.9 | 25.2; 23.2 | 3.7; 3.6 | 13.0; 16.3 |
| `43df7234` | 6.2; 5.5 | 18.8; 20.4 | 3.2; 2.8 | 13.2; 13.3 |

**The aim of 0.6 times is missed:** the median is at 0.70 to 0.75, and the p99 at 0.75 to 0.88. This page's part gave 0.5 to 0.8 ms of the median and no clear part of the p99, for about 0.8 µs more in the packer.

## What failed

| Idea | Result |
| --- | --- |
| Entries 0.4 or 0.2 ms apart, with the packer | The wait for an entry fell by 0.1 ms, and the link and the voter took it back: 3.57 against 3.41 when quiet. The leader took 6 to 8% of a core more |
| `core-relief` on the leader at 90,000 | 3.68 against the packer's 3.41, for 9% of a core. It stays for a thread that is full |
| `core-relief` on followers, always or never | None at 90,000 or 130,000 beyond the noise, for 2% of a core |
| A leader that never sleeps | 3.64, for 75% of a core more than the base |
| A voter acknowledges before it applies | None |
| Telling a proposer only the watermarks that settle its writes | None, as at 40,000 and above nearly every entry has writes of every node. It should spare messages at low rates, where it was not timed. See *Tell a proposer only the watermarks that settle its writes* and its revert |
| The tree and the collector's workers in the idle class | None: excess 6.5; 22 against 6.8; 21 |
| Keeping the idle class when no core is idle | Nothing shown. The run was overloaded in every variant, and the drain was behind for a third of it |
| `O_DSYNC` in place of a write and `fdatasync` | None: 0.18 ms each for 20 KiB |

### Larger batches under load

At 140,000 a second on the quiet machine:

| Entries apart | Excess p50 | The leader's threads, % of a core | The follower's `core` and writer |
| --- | --- | --- | --- |
| As they are, about 1 ms | 10.6 | 149 | 54 |
| 1.5 ms | 14.2 | 130 | 51 |
| 3 ms | 16.2 | 114 | 55 |
| 3 ms, at level -1 | 16.0 | 108 | 49 |

The follower limits the rate, and it gets its entries in batches of 2 ms anyway, so nothing was built. A full leader makes larger entries by itself.

On real entries of 35 KB, level -1 packs in 2.5 ns a byte against 3.1, and expands in 0.70 against 1.08. That is 0.3 µs for the packer and 0.2 for a follower, for 12% more bytes on every link and disk.

## The tricks for TCP, each by itself

The emulator has no congestion window. So the product's own links sent 20 KB each millisecond to two receivers over the kernel's TCP, through a TUN device that delayed and dropped packets.
Figures are the delay beyond the link's until either receiver has a message and all before it: the median, and the range of p99 in three runs of 24 s, in ms.

| Round trip, loss, MTU | As in 0.4.0 | Without asking the kernel | BBR only | Reno only | **Now** |
| --- | --- | --- | --- | --- | --- |
| 20 ms, 0.01%, 8,500 | 0.3; 2 to 5 | 0.3; 2 to 6 | 0.9; 3 to 6 | 0.3; 2 to 5 | 0.2; 1, in a calmer minute |
| 64 ms, 0.01%, 1,500 | 0.7; 12 to 33 | Seconds | 1.1; 151 to 180 | 0.7; 54 to 436 | 0.5; 15 to 18 |
| 20 ms, 1%, 8,500 | 0.7; 100 to 118 | 23; 84 to 228 | 0.9; 27 | 5.5; 34 to 36 | **0.5; 21 to 22** |

Each trick wins somewhere, so all stay. But at 1% loss the mixture was worse than either part. Reno's windows fall below one entry there, so the spare streams carry nearly all.
A spare that BBR paces slowly has room in its window, and took entries that then waited unsent in the kernel. A node now reads those bytes and the pace from `TCP_INFO`, and passes over a stream that has 2 ms of them.

**A wrong guess** was that the kernel's report was merely stale. Asking before each entry gave 21 ms in its first run, and then 21 to 145 in six more. With the unsent bytes, eleven runs gave 21 to 35, where all eleven of 0.4.0 gave 24 to 164.

## The roofline, and what is left

Jitter is 0.5 ms of the time between nodes. Work on an entry of 85 writes is about 0.7: sequencing, packing, two sends, expanding and applying. Seven wake-ups of about 0.07 ms make the floor 1.7, against the 3.3 measured.

| The leader's `core` at 90,000, 8.6 µs | Sequencing | Reading and expanding proposals | Packing and sending entries, while it had no packer | Answers | Consensus | Sleeping |
| --- | --- | --- | --- | --- | --- | --- |
| Share | 38% | 22% | 14% | 8% | 5% | 4% |

With both helpers, the step is the sequencer and about 0.5 µs of answers and consensus. It took 5.9 to 6.2 µs on the busy machine, and was full at 165,000 a second. **It was not cut here,** and only the sequencer has much to give.
A follower's `core` and its relief are applying 39%, Zstandard 17%, TLS and receiving 7%, and settling its own writes 7%.

Leads:

- The log's writer could step the replica itself after a sync, and save a wake-up.
- `Staffing.WITH_PACKER` now adds little for small transactions. It may no longer be worth a state.
- Above 128 MB a second before compression, about 260,000 payments, entries go through hubs, which loads the follower beside the leader.
- A voter with a real disk has not been traced at 90,000 a second. On seven nodes at 40,000 its stage took 0.75 to 1.1 ms.
