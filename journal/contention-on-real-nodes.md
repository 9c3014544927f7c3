# Contention on real nodes

**Decided:** rows of reruns are sized by what reruns take, and grow when threads wake late. A pulse may pass the race window, which now goes by the leader's load over time. A contended call always runs on its follower first.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

[The collapse over long links](far-contention.md) had been cured only in a model. On real nodes, `bench contended --seed 12` at 16,000 a second still had an excess p99 of 1,085 ms.
That seed has pulses of twice the rate, in which seven nodes and their driver fill 20 cores. All runs on this page are single runs, and none that finished found a violation.

## Three causes

**1. A full machine made the rows short.** A rerun took 62 µs of processor time a call, and 302 µs by the clock. Every rule went by the clock:

- A row took only as many calls as their *first* runs, on busy followers, added up to 4 ms.
- A call whose first run had lost its processor for 5 ms counted as slow. It ran alone, with the busy keys reserved, and so cost a whole round.
- A row ended after 2 ms, and then paid a few milliseconds for the way to the sequencer and back.

So the one thread that limits contended calls did least when it was needed most. `RerunPace` now expects a quick procedure's call to take what its reruns take on average,
and makes a turn eight times as long as the hand-off, from 2 to 12 ms. The helpers that read ahead also fetch the request's row and the rows in the window.

**2. The race window fought pulses.** It keeps the line at the leader at 30 ms. In a pulse the rest then waited in their banks' queues, with the transfers behind them, and unevenly:
the worst bank's p99 was 1,974 ms. At the leader, waiting costs nothing and transfers pass. So a write that met no queue now earns one start beyond the window. The savings fade in 2 s, and a storm, whose queue stands, earns none.

**3. The window had a second stable state,** which the model found by accident. Each answer set the window, so the last answer of a clump decided, and that one always finds the leader crowded.
At a round trip of 130 ms, and with starts paced, the window shrank in each round trip while the leader was 75% idle. The load and the line are now averaged over time, across half a round trip.

| Seven nodes on 20 cores, seed 12, 16,000 a second, 700 connections | Excess p50; p99, ms | Worst bank's p99 | Writes held by the race window; at the leader | A rerun by the clock, µs |
| --- | --- | --- | --- | --- |
| Before | 73; 1,085 | 1,974 | 570; 494 | 302 |
| With 1 and 2 | 23; 190 | 354 | 4; 63 | 52 |

Those two were not timed apart on real nodes, and the first run's disk was slower. The model separates the rules of the window. Its leader falls 100 ms behind in each pulse, and would need 2.7 s to drain a stall of 5 s if it never paused.

| Each row adds one rule | Longest excess in a pulse, ms, at round trips of 2, 80 and 130 ms | Drain, s |
| --- | --- | --- |
| Before | 239; 193; 626 | 3.5; 3.9; 5.0 |
| Saved starts | 129; 113; 664 | 3.5; 3.9; 5.5 |
| The limits on floods and on the link double while nothing queues | 131; 113; 244 | 3.5; 3.8; 6.4 |
| Averages over time | 138; 113; 113 | 3.5; 4.0; 4.3 |

A window also grows by at most 1,500 in a round trip, which took a tenth off the longest line. Behind a line, its floor now gives a far bank no higher rate than a near one. That last rule is from reasoning.

**Failed tries.** Pacing a far bank's starts across the round trip halved the longest line, but drained more slowly, and at worst in 9 s. Averaging over an eighth of a round trip drained in up to 6.3 s, and over a whole one in 4.5.
Beginning the cuts at 50% busy in place of 65% gained nothing.

## Where a contended call runs

Sending a mostly losing procedure's calls straight to the leader cost it 1.5 to 1.6 runs a call, against about one. A follower's stale run tells the leader which keys to reserve.

| Three nodes on 10 cores, seed 7, 15,000 a second | Excess p50; p99, ms | Worst bank's p99 | The leader's runs for a call | µs a write in runs: leader; follower |
| --- | --- | --- | --- | --- |
| On the follower first | 10; 67 | 94 | 1.06 | 26; 28 |
| Straight to the leader | 7; 56 | 154 | 1.48 | 25; 17 |

So without a backlog, going straight is no worse, which I had not expected. With a backlog nearly every first run on the leader loses too: [an earlier pair](far-contention.md#on-real-nodes) had 44 µs against 31 there.
A backlog is when it matters, and on separate machines the leader then used 70% of its cores and a far follower 30%. So the follower runs first.
The switch is removed, and commit `a1552af7` has it.

## On 32 cores

`bench contended --accounts 50000 --warm-up 20 --seconds 14 --no-digest` at `b8090f2a` held 30,000 a second on six seeds that had not been run before. Ten seeds, and the default 2 million accounts for 60 s, were not run.

| Seed | 101 | 102 | 103 | 104 | 105 | 106 |
| --- | --- | --- | --- | --- | --- | --- |
| Pulse | 1.87 | 1.21 | 1.56 | 1.24 | 1.41 | 1.87 |
| Excess p50; p99, ms | 22; 185 | 12; 63 | 11; 65 | 11; 61 | 12; 36 | 12; 94 |
| The leader's runs for a call | 0.81 | 0.78 | 0.70 | 0.51 | 0.79 | 0.83 |

That takes 16 to 20 cores on average, so a strong pulse fills the machine. An hour earlier its host gave it only about 17, and seed 7 then committed 15,000 to 22,000 a second.
Nor did 20 cores hold seed 12 at 18,000 a second, with its 1,927 clients and a profiler on: they committed 13,800, and the excess p99 was 21 s. The compilers still took a third of each node's time, and the driver was 0.5 s late.
So a hard seed that starts cold on a full machine can still fall behind.

At `79b0a671`, three more new seeds ran at 30,000 a second on only 20 cores, with a warm-up of 35 s, while other work shared the disk. Seeds 8800 and 8801 held, with an excess p99 of 25 and 130 ms, and 0.91 and 0.64 runs at the leader for a call.
Seed 8802, with Zipf 1.04 and pulses of 1.52, did not: it committed 24,800 a second, at an excess p99 of 21 s. That was not traced.

`drill grey` ran twice, on three nodes and 10 cores. It was not run on seven local nodes.

| Rate | Each fault, s | Done within 5 s | Slowest return to usual waits, s |
| --- | --- | --- | --- |
| 7,000, before these changes | 4.2 | 99.8% | 8.6 |
| 10,000, after them | 2.9 | All | 2.0 |

## On separate machines

Seven nodes and their driver fill one machine, and the link emulator never shrinks a TCP window. The question was whether 40,000 a second hold under real loss, and whether a backlog drains after each grey fault.
Seven nodes and three drivers each had a virtual machine of 8 cores, with round trips of 80, 90 and 130 ms, 0.02% loss, an MTU of 8,500, 200,000 accounts and 2,000 connections.

| Seed | Shape | Measured, s | Excess p50; p99, ms | Done within 5 s |
| --- | --- | --- | --- | --- |
| 13 | Zipf 0.8, pulses of 1.7 | 20 | 18; 165 | All |
| 7 | Zipf 1.09, pulses of 1.55 | 15 | 18; 97 | All |
| 9 | With a slow, a full and an emptied follower, a follower on a narrow link, a stepped clock, 2% loss, a deaf follower and a half-broken mesh | 195 | 18; 1,398 | 99.95% |
| 6 | With a leader on 115 Mbit/s, and a leader's disk at 10 operations a second | 56 | 36; 7,705 | 95.0% |

Each fault lasted 5.4 s. Over the two runs with faults, 98.8% were done within 5 s. The narrow link is the worst by far: the leader noticed after 2 s, and then needed 3 s to drain its backlog before it could hand over.
The cluster then committed about 63,000 a second. Eastern banks were back to normal about 8 s after the fault, and western ones, with the largest bank, within 13 s.
In a drain most windows are at their floor, which gives every bank the same rate, so the largest is the last to finish.

**The roofline.** At 40,000 a second, 13,000 calls a second lost a race. The rows took a quarter of one core, or 20 µs a call, and the sequencer's part another 11 µs. The two take turns, so they allow about 32,000 such calls a second.
The leader's core thread was 60% busy, and is the nearer limit.

## The benchmark ran out of files

Half of all seeds draw over 1,000 clients. Each holds seven connections, and one across an emulated link takes three files in the driver, so a limit of 20,000 was too low. Such runs hung before their load began. One with 1,034 clients fell to 8 commits a second, probably for the same reason.
They had been taken for connections that were slow to open. Where files are short, a bank's further clients now connect only within their region. The number that write is unchanged.

## Storms and floods

Three nodes on 10 cores, beside 8,000 ordinary writes a second, for 10 s each. One run of each cannot tell whether the storm's 18% longer waits are real.

| | Release 0.2.0 | Now |
| --- | --- | --- |
| `hot-keys`, 45,000 calls in flight: their commits a second; other keys' wait p99, ms | 22,800; 143 | 26,100; 169 |
| `overload`, offered 150,000: commits a second; others' wait p99, ms | 61,000; 155 | 71,700; 159 |

## Not built

- **A filter for absent large keys.** RocksDB's look-ups are about a fifth of a row. But filling such a filter after a start would read every large value, since the Java binding cannot scan keys alone.
- **A row that starts before the last has been sequenced.** A parked writer that got its turn in between would spoil the whole row.
- **Windows in proportion to each bank's usual rate during a drain.** The largest bank would finish sooner, and the others later.

## Sixteen more runs

Seven nodes ran `bench contended --accounts 50000 --seconds 14 --check-rows 5 --no-digest` on one 32-core machine. No run found a violation.

Seeds 8800 to 8809 ran at `65fad7bb` with 22 s of warm-up, and **all ten fell behind,** with an excess p99 of 6 to 83 s. The host withheld at least several cores throughout.
Six ran at `b5bbc1a7` on a calm host, with 45 s of warm-up. Seeds 8802 and 8811 to 8815 had 63, **437**, 59, 69, 228 and 42 ms. Host and warm-up both changed, so neither alone is shown to be the cause.

## Past capacity, on two cores

Had seeds 8800 to 8809 collapsed, or were they only offered more than the cores could do? **The runs show saturation, and no collapse that feeds itself.** They also left two elections and some dips unexplained. Nothing in the product was changed.

**Method.** At `04e152d9`, three voters shared two cores, and the driver with its link emulator had a third. The traffic and links were those of `bench contended`, with 20,000 accounts, 30 banks, heaps of 1.5 GiB and a `budget.memory` of 512 MiB.
A throwaway scenario warmed the nodes for at least a minute, and raised the rate by half every 5 s until under 85% of it was committed. The best step counts as the capacity.
It then offered twice the capacity for 8 s, and four times for 6 s, each followed by a quarter of it. Waits count as normal from the first 4 s whose writes have a p99 under 500 ms. The usual p99 is about 250 ms.

Each row is a single run. Other work used the same cores, and one seed's capacity differed by over a quarter between two runs. No run that finished found a violation.

| Seed | Capacity, commits a second | At twice that: during; in the next 4 s | Normal after, s | At four times: during; in the next 4 s | Normal after, s |
| --- | --- | --- | --- | --- | --- |
| 8800 | 5,976 | 5,042; 6,828 | 12 | 5,967; 5,016 | 20 |
| 8801 | 6,031 | 7,866; 6,714 | 8 | 7,045; 9,391 | 20 |
| 8802 | 7,424 | 8,435; 11,085 | 8 | 8,706; 10,399 | 16 |
| 8803 | 4,769 | 4,528; 7,074 | 8 | 4,646; 4,568 | Spoiled |
| 8804 | 7,009 | 6,964; 7,474 | Over 12 | 5,044; 9,874 | 20 |
| 8805 | 4,676 | 7,110; 5,463 | 4 | 5,095; 8,020 | 12 |
| 8806 | 5,486 | 7,507; 7,139 | 4 | 4,527; 4,319 | 24 |
| 8807 | 3,928 | 5,376; 4,634 | 8 | 3,838; 5,110 | Spoiled |
| 8808 | 5,048 | 6,637; 6,591 | 8 | Stopped | |
| 8809 | 4,690 | 4,797; 6,006 | 8 | 4,039; 6,800 | 20 |

Near the end the machine ran short of memory, at a load average of 700. Separate clusters and their drivers stood still together, twice for over 10 s, and then held elections. That spoiled two runs, and I stopped the last.

- **The slowdown ends with its backlog.** A queue that is served at exactly the capacity would need 11 and 24 s to drain, and the runs took about that or less.
- **Commits stay near the capacity:** 84 to 152% of it at twice the load, and 72 to 117% at four times. The three lowest at four times were not traced, and these runs cannot tell them from noise. The driver was then up to 7 s late, so the nodes saw less than was due.
- **Replication was not starved.** At twice and four times the load, no gap between commits passed 400 ms, apart from those stalls. The p99 of the leader's `commit` stage rose from about 90 ms to at most 610.
- **No term changed at twice or four times the load,** again apart from those stalls. **But seed 8801 had two elections in its last step,** at 1.5 times its capacity, with a gap of 2.2 s.
  A cluster on other cores lost its leader within the same two seconds, before its load had begun. That points to the machine, but does not prove it.

**A driver that shares the nodes' cores makes saturation look like a collapse.** With all on two cores, seeds 8800, 8801 and 8803 committed 61, 78 and 89% of their capacity at four times the load, with no election.
For seed 8800 the driver's time for each commit rose from 41 to 75 µs, since it makes and holds every write that is due. The leader's rose from 95 to 129 µs, about half of that in the collector. The ten runs that first fell behind shared a machine with their driver too.

**Nodes that have just started have far less capacity.** These runs offered seed 8802 with no warm-up.

| Offered, a second | Commits in the first 30 s |
| --- | --- |
| 1,500 | 38,200 |
| 6,000 | 33,500; and 41,300 in a second run, whose leader handed over because its processor was slow |
| 6,000, with the optimising compiler at normal priority | 55,600 |
| 15,000 for 12 s, with 180 banks, and the driver on the nodes' cores | 8,200. The backlog was gone after about 115 s, with no election |

I guessed that a storm keeps nodes cold, by starving a compiler that runs at nice 7. But that compiler got 11 to 14 s of processor time at either rate.
At normal priority it got 23 s. That run then committed less than the others in its next 20 s, and its repeat was spoiled, so the priority stays.

`bench hot-keys --calls 450`, with nodes and driver on two cores, committed 1,586 contending calls a second with 450 in flight, and 1,732 with 45,000. Other keys' p99 wait was 150 and 133 ms, and there was no election.

A later `bench hot-keys --seed 8821` had three voters and the driver on four cores, and 25 s for each stage. Through every storm the 1,500 ordinary writes a second were committed, with a p99 wait of at most 313 ms, and the same node led at each sample.
My time limit ended it before it printed the storms' own rates or checked the books.

**It is no longer listed as a bug,** since no run that looked for a collapse that outlasts its cause has found one, and `RetryStormTest` bounds the work of a storm. The two elections are still untraced.

**Not run:** seven voters, storms of minutes, and cores that nothing else uses.
