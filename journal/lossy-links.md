# A lone voter on a lossy link

**Decided:** while lost packets hold up commits at a deciding voter that has no neighbour, the leader sends it each message twice, on two streams, if the second can leave at once.
**Still holds:** no.
**Superseded by:** [Deleting what showed no gain](deleting-unproved-gains.md). Commit `e416c52b` has the code.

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

`RelayTest` has three voters, and 80 ms to the nearest. The floor is 40 ms.

| Messages that stall their stream | The leader's copies | Time to a majority at p50; p99, ms | With the rule |
| --- | --- | --- | --- |
| None | 2 | 40.5; 42 | The same |
| 1% | 2, and 3 with the rule | 40.6; 123 | 40.3; 66 |
| 3% | The same | 87; 125 | 40.5; 111 |

What remains is both copies' streams standing still together.

## A wrong guess: real TCP

**The first version won on the emulator, and lost on real TCP.** It simply sent the message again. But the emulator never shrinks a window. Real Reno streams soon had no room, so both copies took the same spare stream, where one loss held up both.

So the peer links alone carried 20 MB a second, in messages of 20 KB, through a TUN device that delays and drops packets, in a network namespace of their own. The figures are the ms by which the log's gapless end was late, at p50; p90; p99, for each of two runs.

| Round trip, loss, MTU | One copy | Simply again | **Another stream, and only if it has room** |
| --- | --- | --- | --- |
| 24 ms, 0.03%, 1,500 | 0.5; 4.6; 30 and 0.5; 5.0; 24 | 0.7; 14; 25 and 0.7; 15; 27 | 0.5; 1.7; 12 and 0.5; 1.8; 11 |
| 64 ms, 0.01%, 1,500 | 0.4; 11; 61 and 0.5; 13; 61 | 0.4; 24; 61, one run | 0.5; 1.2; 22 and 0.5; 1.2; 5.8 |
| 64 ms, 0.05%, 8,500 | 0.3; 14; 66 and 0.3; 5.0; 68 | 0.4; 22; 61 and 0.4; 26; 61 | 0.2; 0.6; 3.7 and 0.3; 0.7; 4.8 |
| 64 ms, 0.1%, 1,500 | 19; 59; 66 and 24; 59; 66 | 43; 63; 97 and 43; 62; 66 | 0.6; 48; 154 and 0.8; 48; 64 |

The middle column is from a few minutes earlier than the others. One further batch is left out, because other work took its cores and all three ways fell seconds behind.
Whole nodes have not run under real loss.

**Seven nodes gain nothing from this,** unless one of the deciding region's two is down. A proposal's second copy still goes on any other stream, however full, and may gain from the same rule.

## A link that is nearly full

Second copies slow such a link, which was an open bug until they were deleted. They end only once a queue of 60 ms has built up, and a link with little room takes long to work that off.
These are the median ms to a majority in `RelayTest.secondCopiesDoNotSlowALinkThatIsNearlyFull`, over seeds 1 to 10. The floor is 40, and the test wants under 50.

| Second copies | Least | Mean | Most | Seeds that fail |
| --- | --- | --- | --- | --- |
| None | 42.2 | 42.3 | 42.5 | 0 |
| End at a queue of 60 ms, as built | 42.2 | 52.5 | 66.2 | 5 |
| End at 24 ms | 42.2 | 45.9 | 53.1 | 2 |

The lower threshold was not kept. It does not cure the case. And on real links, two streams that stall together or a late acknowledgement may look like such a queue, which bars second copies for 2 s. That needs the runs on real TCP again.
The simulator also sends every second copy, while a node drops one for which no stream has room. So the first step is to measure a narrow real link, where the bug may be smaller.
