# A lone voter on a lossy link

**Decided:** while lost packets hold up commits at a deciding voter that has no neighbour, the leader sends it each message twice.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

One seed of `bench rig --vary` held only 40,000 a second, on a p99 near 100 ms, with the cores half idle. The suspects were reruns, values of a megabyte, statements and status polls.
It was mostly none of those. That seed has 1.1 KB of log for each write, 0.05% loss and 54 ms to the nearest majority. The emulator loses segments of 1,460 bytes, so the link loses about ten a second, and each holds up the log behind it for a round trip.

Seven nodes [hide that](long-links.md): the deciding region has two voters, which lend to each other. The rig has one there. So does every cluster with one node in each region.

## The knock-out

A scratch build sent every entry on two streams between regions. These are single pairs in turn on a quiet 32-core machine, of 8 s each, with 300,000 accounts.

| Seed and rate | Loss; round trip | Excess p50; p99, ms | With two copies | The leader's `commit` stage at p50; p99, ms | With two copies |
| --- | --- | --- | --- | --- | --- |
| 165803947 at 54,000 | 0.05%; 54 ms | 56; 578 | 21; 149 | 74; 135 | 57; 99 |
| 4401 at 60,000 | 0.03%; 24 ms | 14.6; 126 | 8.7; 75 | 27; 59 | 27; 49 |

The host withheld 8% of the time in the very first run and 3% in its partner, so the first row overstates the gain.
Writes that waited for contended keys fell from 241 to 62, and from 163 to 21. A stall keeps a follower's snapshot old, and its end releases a burst. So the reruns, which the node named as its limit, were largely an effect.

## Options

| Option | Verdict |
| --- | --- |
| Two copies on every long link, always | The knock-out. It would double what seven nodes send between regions, for nothing |
| Number the frames, and let the receiver ask for two, as proposals do | A new wire format. It cannot tell whether commits wait, and a relay would pass both copies on |
| Parity over a group of messages | Not built. At this loss two of the eight streams stand still together for an eighth of the time, which one parity message cannot mend |
| Resend sooner | TCP's own resend already comes after one round trip, and no request can be quicker |
| **The leader decides, from the gaps in acknowledgements** | Chosen. No message changes, and the simulator runs it |

A hold-up counts only if the watermark stands at the gap, the missing message is 12 ms late, and the newest ones came on time.
So the reference rig, whose second voter is only 4 ms further, never pays the extra copy, and neither does a link that is merely slow.

## In the simulator

`RelayTest` has three voters, 80 ms to the nearest, and 1% of messages stalling their stream. The floor is 40 ms.

| | The leader's copies | Time to a majority at p50; p99, ms |
| --- | --- | --- |
| No loss | 2 | 40.5; 42 |
| Loss, before | 2 | 40.6; 123 |
| Loss, now | 3 | 40.3; 66 |

What remains is both copies' streams standing still together. **Seven nodes gain nothing from this,** unless one of the deciding region's two is down.
Real TCP also shrinks its window at each loss, which neither the emulator nor the simulator does. The rule has not run under real loss.
