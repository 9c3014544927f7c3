# Packets and queues at the peak

**Decided:** proposals are as far apart as the leader's entries. Entries go straight to the deciding voters unless the leader's link is full. A busy `core` gives the replica's step to a second thread.
**Still holds:** yes, but for when the second thread is taken and which proposals are compressed.
**Superseded by:** [cheaper messages](cheaper-messages.md), on those two.

## The questions

At 90,000 a second on seven machines, [the rewritten write path waited longer than release 0.2.0](peak-on-seven-machines.md), and an entry took 60 ms to commit over a link of 20.
One machine cannot hold that load, and has neither real TCP windows nor a cost for each packet. So seven servers and four drivers must answer:

1. Where do those 40 ms go: in the network, in `core`, or in repeats and detours?
2. Which spacing of proposals and entries, and which routes, give the shortest wait there?
3. What then limits the rate, and should proposals have a thread of their own again?
4. Does the peak hold at an MTU of 1,500?
5. With all changes, what are market close, capacity and `kv`, which needs separate disks, beside those of 0.2.0? And what does a silent leader cost?

## Method

Servers had 8 virtual AMD EPYC cores, and the reference links at an MTU of 8,500. Traffic passes through a tunnel on those cores, which takes about one of them and makes a round trip inside a region 2 to 8 ms.
Hosts withheld up to 2.6 cores. **Each visit had other machines, so compare only within a table.**

Most variants were switched every 3 s within one run of `bench steady`, by a throw-away patch, and the first second of each turn was dropped. So a row rests on about six seconds.
These runs had 300,000 or a million accounts. They checked every balance and 1 or 2% of the banks' rows, compared no replicas, and found no violation. Pairs are the excess p50 and p99 in ms.

## The cause: 14,500 proposals a second

The leader's `core` ran for 83% of the time and waited for a processor for 9%. It had only 410 turns a second, so each acknowledgement, entry and answer waited milliseconds for it.
Six followers each sent a proposal every 0.4 ms. Those were too small to compress, at 506 bytes a transaction, and reading them took 37% of the thread.
Repeats and detours played no part: about one message was overdue in 28 s. Nor did any limit on what is in flight.

| Spacing of proposals; of entries, ms | Route | Excess | Commit, ms | Proposals a second | Their bytes a transaction | Leader's `core` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25; by the leader (a run of its own, with a profiler) | Hubs | 28; 112 | 33 | 14,500 | 506 | 83% |
| 1; by the leader | Hubs | 19; 52 | 28 | 3,800 | 321 | 59% |
| 1; 1 | Hubs | 17.5; 47 | 27 | 4,000 | 320 | 60% |
| 2; 2 | Hubs | 17.5; 59 | 27 | 3,500 | 319 | 54% |
| 4; 4 | Hubs | 20; 45 | 28 | 2,600 | 315 | 52% |
| **1; 1** | **Straight** | **13.5; 43** | 24 | 3,900 | 319 | 66% |
| 2; 2 | Straight | 15.4; 38 | 25 | 3,300 | 316 | 60% |
| Release 0.2.0, a run of its own | Hubs | 24; 110 | | | | |

So the leader now tells its spacing in each answer. The client port's beat later took that job over while one thread keeps up with the clients.

The second cause was a trap. Straight copies ended once commits queued for 6 ms, and hubs themselves add 3, so a leader never went back.
A threshold of 12 ms only moved the trap to a higher rate. A full link makes every commit later than the last, and a busy machine does not, so the rule is now four commits in a row that are 32 ms late.

## At 160,000 a second the followers' turns are too long

A follower's `core` was 54 to 63% busy, but had only 360 to 700 turns a second, because each applied all that had come. A relayed entry, a sync and an acknowledgement each waited for a turn.

| Variant | Excess | Commit, ms |
| --- | --- | --- |
| The leader has two threads, followers one; hubs | 31; 113 | 32 |
| Followers have two threads | 24; 76 | 29 |
| Two threads, and a step applies 64 KiB in place of 1 MiB | 20; 59 | 28 |
| Two threads, and straight copies with batches to the rest | 17; 52 | 25 |
| Two threads, and straight copies with each entry to the rest too (not kept) | 22; 70 | 27 |
| Two threads, one straight copy and one through a hub (not kept) | 22; 83 | 28 |

At 90,000 a second, neither two threads nor sending each entry to all changed the median of 10.4 ms.

A thread that always owns the proposals' sockets, as in 0.2.0, was tried first. At 150,000 a second it took the leader's `core` from 74% to 65%, and the excess from 46; 137 to 37; 128, in one run each.
Moving the step instead frees it of all sockets, and can be undone while running, since the sockets stay where they are.

## On one machine

Seven nodes and the driver had 20 cores, beside builds on 12 others. Variants took turns in the same way. Times are µs a transaction on the leader, in `core` and the packer.

| Change | Rate | Without: excess p50; µs | With |
| --- | --- | --- | --- |
| Entries and proposals 1 ms apart, in place of 0.5 and 0.25 | 35,000 | 7.0; 25.5 | 7.4; 24.3 |
| Acknowledgements wake the leader, which had polled every 0.4 ms (with batches 4 ms apart) | 35,000 | 7.4; 24.3 | 6.7; 24.9 |
| Messages of this rate's size are compressed on `core` | 35,000 | 6.2; 25.6 | 5.9; 21.7 |
| Two threads all the time (not kept) | 40,000 | 5.7; 19.8 | 5.9; 26.1 |
| Answers before sequencing, batches 4 ms apart, and no wake-up after an unhurried sync (not kept) | 35,000 | 5.9; 21.7 | 6.5; 21.4 |
| On top of that, a beat and a spacing of 0.6 ms in place of 1 | 35,000 | 6.5; 21.4 | 5.7; 23.0 |
| Or of 1.5 ms | 35,000 | 6.5; 21.4 | 7.0; 19.7 |

Compression, on real proposals and entries, in ns a byte, the best of twelve passes on a busy machine:

| Input | Setting | Size | Packing | Unpacking |
| --- | --- | --- | --- | --- |
| Proposals of 4 KB | Level 1 | 43% | 4.8 | 2.0 |
| | **Level -1** | 46% | 2.3 | 0.7 |
| | LZ4 in Java | 51% | 4.6 | 0.9 |
| | One stream for all | 34% | 4.7 | 1.6 |
| Entries of 45 KB | Matches of 4 bytes | 46.3% | 2.9 | 1.0 |
| | **Of 5** | 46.7% | 2.1 | 0.8 |

**Not timed by themselves:** skipping the step in a turn that only sent something, which took a follower from 1,900 steps a second to 700; planning routes without streams;
one copy in place of two to a region that no commit waits for; and closing each log segment at a random length, so that voters do not all sync a new one at once.

## What failed

- **Serving the west from the deciding voters** during a split would spare the busy hubs a copy. But when the leader's own long links are slow, the west's separate path is what still commits. In `RelayTest` the median went from under 15 ms to 5 s.
- **A beat and a spacing of 0.6 ms** were tried again at 40,000 a second, on a noisier host. The median stayed at 8.7 ms, and the leader took 2 µs more. They stay at 1 ms.
- **Waiting for two busy samples** before taking the second thread changed nothing at 36,000 a second, where one sample had not taken it either.
- **Code that was not compiled yet** was suspected of making `core` slow on one machine. It was 4% of the samples.

## An MTU of 1,500

One run each at `54371e57`, on 200,000 accounts. Release 0.2.0 was not run there, and no run lasted the 120 s that a capacity asks for.

| Rate | Routes | Seconds | Excess | The leader's packets a second, in and out |
| --- | --- | --- | --- | --- |
| 60,000 | Default, which was straight | 15 | 10; 29 | 65,000 |
| **90,000** | Default, which was straight | 50 | **18; 51** | 84,000 |
| 90,000 | Hubs | 10 | 18; 45 | 51,000 |
| 90,000 | A chain, in which no node sends more than one copy on average (not kept) | 10 | 24; 59 | 49,000 |

The guess had been that the tunnel could not carry three copies. It batches better as it gets busier, and its thread stayed at 80%. So **the rule that ends straight copies has met a full link only in the simulator.**

## Beside 0.2.0, at `d1ebc8d3`

One short run each, on one set of machines and 300,000 accounts, with each release's own driver. None found a violation. Only this build's market close compared the replicas.

| Scenario | This build: excess; leader's and mean follower's µs | 0.2.0 |
| --- | --- | --- |
| `market-close`, 20 s at 90,000 | 10.5; 36; 21 and 25 | 22; 56; 28 and 30 |
| `capacity`, steps of 12 s | 140,000 at 18; 58. 170,000 failed at 29; 182 | 130,000 at 20; 48. No higher step was tried |
| `kv`, 12 s at 36,000 | 15; 69; 77 and 64 | 24; 69; 118 and 101 |

Both held that rate of `kv`, so its limit on separate disks is not known.

## The roofline, and what limits the rate

| The leader's work | µs a transaction | One thread is full at |
| --- | --- | --- |
| The step: sequencing 2.8, and the rest | 3.4 | 290,000 a second |
| Packing entries and unpacking proposals | 2.2 | 450,000 |
| Sockets and TLS | 1.8 | 550,000 |

Those are from a run that was offered 220,000 a second. It committed them, but with a p99 of 4 s. The leader had three cores idle.
**The limit is now the two followers beside it,** which serve a quarter of the banks each and relay entries. Their executors waited for a processor twice as long as they ran.
Next steps would be to let the leader take clients once its neighbours are full, and to keep the client port's beat above what one thread can read.

Of the median of 10 ms at 90,000 a second, about 8 are round trips through the tunnels: 2.7 from the bank to its follower, 2 to 3 from there to the leader, and 2.5 on top of the long link. So on these machines little is left to gain.

On one machine `core` takes 18 µs a transaction at 40,000 a second, against an aim of 13 with the packer and the log's writer. Sequencing is a quarter of that. The rest is 15,000 messages a second, of which no kind takes over a quarter.

## The last runs, at `9653f830`

Two million accounts, on one set of machines, in the order run. Both clusters stayed up, and each release ran its own driver. Nodes had `--memory 8GiB`, 2 GiB of log, 3 GiB of history, no archive and no start caches.
Every balance and 1 to 10% of the banks' rows were checked, and no run found a violation. The replicas were compared only in run 152, and agreed.

| `market-close`, 30 s at 90,000 | Seed | Excess | Longest wait, ms | Leader; mean follower, µs | Driver late, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 151 | 15.8; 52 | 262 | 24.3; 30.8 | 6.4 |
| This build | 152 | 16.3; 50 | 282 | 21.7; 29.6 | 1.6 |
| 0.2.0 | 153 | 17.3; 40 | 197 | 23.6; 32.3 | 1.4 |
| This build | 154 | 12.7; 40 | 185 | 23.7; 28.0 | 0.5 |
| 0.2.0 | 155 | 21.1; 62 | 196 | 19.7; 30.5 | 3.4 |
| This build | 156 | 16.7; 53 | 224 | 26.4; 28.2 | 2.5 |

**The loss at the peak is gone, and the aims are missed.** The median is 0.73 to 1.03 times that of 0.2.0, against an aim of 0.4, and p99 is 0.85 to 0.99 times, against 0.5. The leader sends 740 bytes a transaction in place of 244.

In `capacity`, with steps of 30 s, 0.2.0 held 110,000 a second at 25; 58, and failed 130,000 at 39; 120. **This build failed its first step,** 110,000, at 26; 149.
Its worst seconds came at the start, just after 0.2.0's data had been deleted from the same disks, and the hosts withheld two cores from each deciding voter. Neither is shown to be the cause.

The leader was then frozen for 10 s at 90,000 a second, three times. The hosts withheld up to 3.6 cores, and the median excess of these runs was 42 to 58 ms, so a quiet second was rare.

| Seed | Gap, ms | Longest wait, s | `recovery_s` | Seconds with a wait over 0.5 s |
| --- | --- | --- | --- | --- |
| 159 | 505 | 2.7 | 3.2 | 4 |
| 160 | 544 | 1.5 | None within the run | 2 |
| 161 | 547 | 1.4 | 6.5 | 2 |

That leaves one question for separate machines: what is each build's capacity when both start from fresh data?
It was run once each on other machines, with a million accounts and steps of 20 s. Neither run found a violation.

| Offered | This build, seed 162 | 0.2.0, seed 163 |
| --- | --- | --- |
| 110,000 | 15; 45 | 19; 43 |
| 130,000 | 21; 63 | 21; 44 |
| 150,000 | 21; 60 | 27; 71 |
| 170,000 | 34; 139 | 53; 1,137 |

**Both have a capacity of 150,000 a second there.** The aim was twice that of 0.2.0.

One cost remains open. On one machine at 40,000 a second, the leader's `core` can pass 85% and take its second thread, which adds about 4 µs a transaction and shortens no wait.
