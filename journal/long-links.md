# Long links: which stream, which congestion control, and who mends a loss

**Decided:** a message takes the first stream whose TCP window has room. Most streams use Reno, and a few spare ones BBR. Followers in one region fill each other's gaps.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

With round trips of 80 to 130 ms and 0.02% loss, the excess p99 was 85 to 173 ms, and nobody knew why. By arithmetic it
was not the losses. One follower's log stands still for about 3.5% of the time, so both of the two that a commit can
use do for about 0.1%.

The link emulator has no congestion window, and separate machines vary too much. So the first experiment left the
product out: a small C program sent 24 KB every 2 ms to two receivers over the kernel's own TCP, through a TUN device
that delayed and dropped packets. Each figure is the p99 of the delay beyond the link's, in ms, until *either* receiver
has a message and all before it. Single runs of 50 s on a busy machine, whose own noise is 4 to 8 ms at an MTU of 8,500
and much more at 1,500.

| Round trip, loss, MTU | BBR, 4 streams in turn (as it was) | BBR, 8, by window | Reno, 8, by window | Reno, 16 | **8 Reno and 4 BBR** | The same, if each receiver also had the other's messages |
| --- | --- | --- | --- | --- | --- | --- |
| 80 ms, 0.02%, 8,500 | 109 | 6.7 | 4.7 | 5.2 | **4.1** | 4.1 |
| 80 ms, 0.02%, 1,500 | 74 | 30 | 2,296 | 46 | **48** | 9 |
| 20 ms, 1%, 8,500 | 68 | 30 | 32 | 55 | **30** | 5 |
| 140 ms, 0.1%, 8,500 | 128 | 87 | 102 | 97 | **93** | 7 |
| 140 ms, 1%, 8,500 | 155 | 151 | Overloaded | Overloaded | **230** | 137 |
| The median, first row | 0.7 to 1.3 | 1.6 | 0.7 | 0.7 | **0.7** | 0.7 |

**The cause was BBR.** Every ten seconds it cuts a stream's window to four packets for 200 ms, to measure the round trip. Entries
are appended in order, so one such stream holds up a follower. Eight streams in turn were no better than four (184 against
134, in another run), and Reno or Cubic in turn gave 7 to 10.

- **Asking the kernel** (`TCP_INFO`) before each message mends that with any congestion control. The same idea had been
  [tried and dropped](routes.md) on machines that were degrading.
- **Reno has the better median,** as BBR paces each message out at the stream's average rate. On seven machines it was 17.6 ms against 22.7.
  On a link of 2 ms its p99 was 9 against 19. But it collapses where losses are many, so it cannot be used alone.
- **The mixture** is Reno where Reno is enough. In the first row the spare streams took nothing, and in the fifth 61%.
  Overfilling a Reno stream a little, so that its window keeps growing, was no better.

## Borrowing, in place of parity

The last column shows that the two copies which the deciding region gets are already a code: a packet is seldom lost from both.
They only had to be combined. A follower whose gap lasts 4 ms asks a neighbour, which answers from its memory. That adds nothing
on the long link, and nothing at all while no packet is lost. Parity would add bytes always, and was not built. Nor was having each of the two pass
everything to the other, which would double what they receive.

In `RelayTest`, with 80 ms and 0.5% of messages stalling their stream, a majority has an entry after 43.5 ms at p99, against
78.8 without. The floor is 40. With 20 ms and 10% the median falls from 12.5 to 11.0, and the p99 stays at 34: too often both lack the same message.

Heavy reordering also looks like loss, so lending is limited to an eighth of what a follower receives.

## On seven machines

`bench far` on 100,000 accounts, measured for 20 to 25 s, with a bulk load of 300 to 800 MB. Each line is one run, and none found a
violation. Compare only within a group: in each, one or more machines lost 30 to 45% of their processor time to the host.

| | Excess p50 / p99, ms | Bulk, MB/s | Leader's bytes |
| --- | --- | --- | --- |
| By window, with borrowing: BBR between regions | 22.7 / 96 | 29 | 293 |
| The same with Reno | 17.6 / 96 | 31 | 294 |
| 0.1.0 | 24.8 / 134 | 37 | 957 |
| | | | |
| The mixture | 19.5 / 146 | 89 | 323 |
| Before this work | 23.3 / 94 | 93 | 334 |
| 0.1.0 | 14.1 / 60 | 46 | 940 |
| | | | |
| The mixture and [Zstandard](packing.md), **as released** | 17.4 / 158 | 83 | 263 |
| The same with Reno alone | 16.4 / 41 | 50 | 244 |
| The mixture, without hubs | 16.8 / 41 | 68 | 723 |
| | | | |
| 0.1.0 | 14.4 / 63 | 32 | 1,218 |
| **As released** | 15.7 / 63 | 67 | 245 |
| **As released** | 14.5 / 66 | 71 | 245 |

**The aim of 40 ms was not reached, and a gain in p99 over the code before was not shown.** The last two groups also timed each entry at the leader.
In an ordinary five seconds it committed in 84 to 85 ms at the median and 88 to 97 at p99, over a floor of 80. So replication is about 4 ms of the median, and the rest
lies between the client and the leader.

The run of 158 ms had two stretches in which a tenth of the entries took 140 ms. In both, hops *inside* the leader's region were overdue, so a machine
had probably stalled. Why that costs a whole long round trip was not traced. There are two leads:

- A detour moves the load onto streams that were idle, whose windows hold ten packets. Spare streams are as cold.
- Regions are ranked by their recent round trips, which one stall raises. The run shows entries going to the region 90 ms away and on to the one 80 ms away.

Not measured: capacity at an MTU of 1,500, the rate at which an empty replica is rebuilt, and what waking the log's writer
before an entry is applied gains. Under overload, followers that fall out of the leader's memory are still each served by themselves, from its disk.

## Starting over on a slow link

Two of a million simulator seeds, 20392236 and 20584369, ended with a leader that committed nothing new in 30 s. The suspect was the rule for
followers that move only by repeats. That was wrong: in neither did the follower that commits waited for report a gap. The leader's links were throttled until
one message took over a second. So it started over, queued the whole window behind itself, and forgot its back-off when the *first* copy
arrived. Most of what the link then carried was useless.

| Rule | Gain by itself |
| --- | --- |
| Only a message that went once resets the back-off (Karn's rule), and its delay sets the least timeout | Both seeds pass. Behind a link of 150 bytes a second, 4.6 copies of each entry in place of 12.9 |
| A second start begins with one message, and doubles | 3.7 copies there |
| Repeats that are read from disk are rationed as the others are, unless later entries have overtaken them | 2.5 |
| A follower waits longest if its relay is late or the leader's link is full, and those that are stuck at one entry start over together | When the leader's links carry three quarters of the load, 1.06 to 1.07 copies on each of 12 seeds. Before, about half of all seeds gave 4 to 7, and the test passed by the luck of its one seed |

The last was the suspected rule's real harm: six followers each started over alone, and each got the whole window from the leader.

Seed 31016080 then showed an older fault. If late copies had brought the start of an overdue message that had left memory, the
read for its repeat began too early and was thrown away. It now begins where the follower's log ends.

What remains is that a leader on such a link keeps its place for as long as each entry commits within 20 s. The simulator now counts how
often progress takes over 10, 15, 20 and 25 s. In 15,000 seeds it took over 10 s five times and over 15 s twice, with the first rule and without. With all rules it took over 10 s 38 times in 55,000 seeds, over 15 s four times and
over 20 s once. That is about twice as often over 10 s, which may be the price of the longer patience.
