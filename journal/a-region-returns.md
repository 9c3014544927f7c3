# A region returns under load

**Decided:** The lagging followers of a region are kept in step, and get one copy of the log. They get up to five times the rate of writes while commits are on time. A backlog's messages may queue and overtake each other without being sent again.
**Still holds:** Yes.

## The problem, and its limit

On seven machines a region was away for 150 s at 40,000 writes a second, and served 160 s after its return, on links of 1.5 Gbit/s. That run's logs were not kept, so the causes below were found on one machine.

A node that was away for *T* while *W* bytes a second were written, and is then sent *R*, needs *T × W / (R − W)*. These are for 150 s, and a link that carries 187 MB a second. They count no gain from packing.

| | The reference traffic, 18 MB/s | Many rewrites, 40 MB/s |
| --- | --- | --- |
| One copy on the link, which is the limit | 16 s | 41 s |
| The ration of 0.5.0, 100 MB/s | 33 s | 100 s |
| Two nodes that each pull their own copy | 36 s | 112 s |
| Three such nodes | 61 s | 269 s |
| A node that applies 200,000 transactions a second | 38 s | 38 s |

## What was built

| Cause | Change |
| --- | --- |
| Each lagging follower was read for and sent to by itself | `Convoys` keeps a region's in step. One gets each message and passes it on, as with live entries, so followers of 0.5.0 do it too |
| The ration was the rate of writes and 32 MiB/s, or 96 MiB/s | A written byte earns five while the oldest uncommitted entry is within 60 ms of the round trip to the nearest majority that is up to date. Otherwise it earns one, so a full link of the leader goes back to the old ration |
| A backlog fills the link, so its messages overtake each other on the twelve streams. They were taken for lost, and those read from disk went again outside any budget | Such a message is overdue only after twice the last one's delay, and 200 ms more. One that is merely slow is never repeated |
| [A stall of 8 s after a partition](bugs/log-waits-after-a-partition.md) | The leader forgets a silent follower's window |

A follower waits only for a neighbour that lacks at most a quarter more, and not while commits are late. It may stand idle for 5 s, and then for a quarter of its time.

| Other option | Why not |
| --- | --- |
| A neighbour serves the old entries from its own disk | Nobody would wait, and a lone node would spare the long link too. But it needs a new message, and the leader must hand a follower over and take it back |
| Shrink the window when messages queue | A starved follower or a lossy link is late whatever the window, so it could shrink until the follower never gains |
| A fixed higher ration | It floods a leader whose own link is narrow, and is again too low for larger values |

## Measured

Five real nodes ran on five busy cores, at 3,000 writes and 4 MB a second, with a lease of 1 s. Two were cut off for 30 s, and came back behind one emulated link of 100 Mbit/s. The link alone needs about 14 s. Each figure is one run.

| Build | Both serve after |
| --- | --- |
| Before | 53 s, and in another run not within 64. The load ended after 40 |
| In step, with the higher ration | Not within 63 s |
| Also without the repeats and the stall | 19 s |

**So my first cure gained nothing by itself.** I had counted the bytes that are needed, and not those that were sent. A trace showed 1,582 messages where about 350 would have done, and 14 fresh starts of the window. The last run had 444.

In the simulator, where a link delivers in order:

| | Before | After |
| --- | --- | --- |
| Bytes that cross the long link, for each byte of log, with two nodes that return half a second apart | 2.3 | 1.4 |
| The time after 20 s away, at a load of three quarters of the least ration | 58 s | 10.5 s |
| The time beside a neighbour whose link is slower than the writes | 25 s | 19.5 s |

The last took 42 s at first. The quick node was marked as late for the copies that its slow neighbour passed on, so the two took turns at passing on. Only lateness of the leader's own copy now ends a turn.

### At 40,000 a second

Seven nodes shared an idle machine of 32 cores and its one disk. A third of the writes were rewrites, which made 31 MB of log a second. Each pair of regions had one emulated link of 1.5 Gbit/s. Each figure is one run, which ended before its answers were checked.

| Away | Before | After |
| --- | --- | --- |
| The west, for 30 s | 25.7 s, of which about 8 were the stall | 7.4 s |
| The east, for 30 s | 9.8 s | 5.0 s |
| The west, for 150 s, with values that do not pack | Not run | **Not within 69 s** |

In the last run the two nodes stayed in step, but took 45,000 to 200,000 transactions a second by fits, and none of their threads had over a third of a core. I guess that the one disk was the limit, and did not measure it.

### On seven machines

One run had that traffic on a million accounts, with 1.5 Gbit/s out of each region, and seed 127. No answer was wrong, and the digests agreed. The east was frozen for 150 s, and so missed six million transactions.

| Node | Its log was whole after | It served after | What held it |
| --- | --- | --- | --- |
| Two of the east | 66 s | 69 s | The log came at 135,000 a second, which is about the least ration. Their flush had up to 0.88 of a core |
| The third | 66 s | **114 s** | Its process stood still for 31% of the time, and no thread of the engine got half a core. It applied about 100,000 a second |
| A western node that was emptied later | | 113 s | Its process stood still for 29% of the time. The copy of 5.4 GB took 51 s, and the backlog 48 |

**So the limit of 90 s held only on the sound hosts in that run.** The higher ration had hardly applied. The returning east was nearest, so it set the round trip that commits were held against, though they went by the west. That is mended, and takes 14.1 s to 6.7 in the simulator.
In a second run with that mended, on seed 128, **the east served after 40, 41 and 81 s,** the last on a host that withheld over a third. The emptied node served after 55 s, and no write waited over 0.5 s during the return or the copy.
The flush is next: it is one thread for all tables with a history, and takes about 5 µs for such a transaction. That allows about 190,000 a second, or 40 s.

## The longest wait while a replica joins

Release 0.5.0 had a write wait 1.9 s. It did not show on one machine, in four runs, whose balances were right. The longest wait from the wipe on was 0.2 s with seven nodes at 40,000 a second, before and after these changes. With five nodes on five cores each, five million accounts and 90,000 a second, it was 0.4 and 0.2 s, and the replica served after 22 and 26 s.

**On the seven machines it showed again, and is not traced.** About 12 s into the copy, the longest waits of two tenths of a second were 1.9 and 1.5 s, while their means were 65 ms. Commits had no gap, and the new replica had no clients. So only a few writes waited. A rewrite that kept losing races for a hot key, or a connection in TCP's back-off, would look like that.

## Left as it is

A neighbour that passes the log on, and then turns slow, holds the others up until one window of 32 MiB has passed it.

If the leader has trimmed the missed log, each node of the region still copies the whole state over the long link, or replays the archive. The default of 32 GiB holds a quarter of an hour at 40 MB a second.
