# Release 0.5.0 on seven machines

## The questions

One 32-core machine cannot hold seven nodes and their drivers at the peak, and has one disk. So only seven machines, with drivers on others, can answer these:

1. One overloaded pair of runs committed 138,000 transactions a second, against 169,000 for 0.4.0. Was that the build or the host, and where does an overloaded node's time go?
2. What are the capacity and the wait at market close, in turn with 0.4.0?
3. What do a silent leader, a silent region and a starved node cost at the peak?
4. Do cold audits finish on separate machines?
5. Does `drill design-size` pass on 300 million keys, and does the archive keep up?

**The waits are shorter, by less than the aim. A silent leader costs about 2 s. The drill, starved nodes and cold audits had to wait for [a second visit](#the-second-visit).**

## Method

The machines and links were of the kind in [where the time goes](where-the-time-goes.md), with four drivers. The new driver and client drove both releases, whose clusters stayed up and took load in turn.
The hosts withheld up to four cores of a machine, on other machines from minute to minute. Every balance was checked, and 1 to 5% of the banks' payment rows. Only the last pair at market close compared the replicas. No run that ended had a violation.

## Market close at 90,000 a second

There were two million accounts, and 20 or 24 s at the peak.

| Build | Seed | Excess p50; p99, ms | 0.4.0 | The leader; the busiest follower, µs | 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `129ce416` | 81001, 81002 | 18; 54 | 23; 64 | 27; 41 | 32; 46 |
| `129ce416` | 81011, 81012 | 24; 106 | 35; 177 | 32; 39 | 37; 45 |
| `5998a203` | 81101 | 16; 52 | 19; 66 | 31; 40 | 32; 46 |
| `5998a203` | 81102 | 20; 50 | 20; 68 | 29; 40 | 32; 43 |
| `5998a203` | 81103 | 19; 64 | 22; 107 | 33; 41 | 33; 48 |

On the last build the p50 is 0.86 to 0.98 times 0.4.0's, and the p99 0.60 to 0.79 times. **The aim of 0.6 is missed.** The rig has 0.58 for the median, at 4 ms.
The other 15 ms are what these machines add to either release: a tunnel on the node's own cores, and a wait for the host at each wake-up. Less work for a transaction hardly shortens those.

## Capacity and overload

One search for the capacity ended at its first step of 80,000 a second, with an excess p99 of 117 ms, and 120 for 0.4.0. Both hold 90,000 in a calm minute, so on these hosts that measure reads the weather. **No ratio was measured.**

[An overloaded cluster](overload.md) is limited by the leader's sequencing thread, so the rate follows the leader's host: 143,000 a second with 1.8 cores withheld, and 192,000 with none. 0.4.0 had 148,000 with 0.8 withheld.
My first reading of the profile was to move the unpacking of proposals, a sixth of it, off that thread. It already is on another: the profile had summed `core` and `core-relief`.

## Lost machines at 90,000 a second

The nodes were frozen for 10 or 12 s.

| Fault | Build | Gap, s | `recovery_s` | Excess p99 of the run, s |
| --- | --- | --- | --- | --- |
| The leader | 0.4.0 | 0.44, 0.46 | 5.2, and none | 0.57, 0.78 |
| | `129ce416`, in turn with that | 0.45, 0.46 | 5.5, 7.6 | 1.29, 0.83 |
| | `863c0cd4`, later and on a million accounts | 0.46, 0.43, 0.39 | **1.7, 2.3, 1.2** | 0.59, 0.59, 0.47 |
| Its region | 0.4.0 | 0.60, 0.61 | None, none | 2.3, 1.7 |
| | `129ce416`, in turn with the first | 0.44 | None | 3.6 |
| | `5998a203`, in turn with the second, on a million accounts | 0.49 | **9.5** | 1.4 |

The first runs showed no gain at all, and the samples said why. For 8 s after the region's loss, writes waited 1.5 s for their runs on the new leader, while the western nodes had three cores idle. So now [other regions help with the backlog](spreading-a-backlog.md).
The hosts differed too between those rows, so the gain is not that change's alone. After a region's loss four nodes serve all banks, each is needed for every commit, and the new leader compiles its code meanwhile. The aim of 3 s is missed.

## The drill at 300 million keys

The import of 100 million accounts took 432, 489 and 455 s. Before the first try, `market-close --full` had an excess of 29; 79 ms, and events took 73 ms at p99. [The archive](distant-buckets.md), 20 ms away, was two transactions behind when it was next asked.

The drill sent messages of 16 bytes, and a write still took 260 bytes of disk, of which the record's index has 110. So the 12.8 GB that an import leaves free last for nine minutes of the peak.

| Try | A restarted follower is healthy after | The empty replica | The end |
| --- | --- | --- | --- |
| `817e6563`, after another run and a restart of all nodes | 102 s. It had caught up after about 36, but the cold others were often full | Copied 12.5 GB in 140 s, and was 14 million behind. 150 s later it was 3 million behind | The disks filled |
| `863c0cd4` | About 20 s | Replayed the leader's whole log. After 260 s it was 17 million behind, and applied 226,000 a second | Ended, as the disks could not last |
| `5998a203`. I restarted the replica once, to move its log | 22 s | Replayed it too. After 460 s it was 5 million behind | The same |

**So the drill had not passed.** Its other four faults and the comparison were never reached. The replica does gain, where it had not before. These stand in the way:

- **The flush is one thread,** and was 93% busy at 226,000 a second, with four cores idle. The gain on the log is what that leaves over 90,000.
- **The node stops resting its cache too early.** It counts as caught up once it has what was committed when it was confirmed. In the first try it was then still 6.5 million behind, and slowed from 190,000 a second to 140,000.
- **It replays the log whenever the leader has all of it.** An import packs into so little log that nothing had been trimmed. Replaying it took 140 to 160 s, where a copy of that smaller state should take about 100.
- **The disks.** By the rates above, the replica would have served about two minutes after each try ended, or sooner.

I lost the second and third try to a wrong guess, that the log would be trimmed and the replica would copy. A budget of 3 GiB in place of 6 did not change that.

When the disks filled, commits stopped and no node died. RocksDB's Java listener threw `Illegal value provided for BackgroundErrorReason: 5` on a thread of its own, as it does in 0.4.0.

## Audits

`audit --cold` at 40,000 a second failed no audit, and the writes' p99 wait grew 1.05 times, and their excess 1.6 times. But the 2.5 GB of data fitted in memory, so **that was no cold run,** and the question stayed open.

## The second visit

These questions too need seven disks and more than 32 cores:

1. Does `drill design-size` pass on 300 million keys at 90,000 a second, once the empty replica copies the state and rests its cache until it serves?
2. On that data, what do a restarted follower, a starved follower and a starved leader cost, and how long does `compare` take?
3. Do audits finish at 40,000 a second when the data is several times the memory that a node may use?

**The drill passed once in six tries, on an earlier build and with the record's index in memory. With everything on disk, the last build came through all six faults, but that run was ended before its verdict. No cold audit failed.**

The machines, links and traffic were as before, with two more small machines for the bucket. Each node had 24 GB for its state, a volume of 8 GB for its log, and budgets of 4 GiB of log and 2 GiB of history.
A node was starved by freezing it in turns of 20 ms, as the local drill does. Over a run, the hosts withheld 0 to 2.4 cores of a node on average, and up to 5 for seconds. In each run, some driver lacked 1.4 to 3.5 on average.

### Every try of the drill

| Seed | Build | The empty replica | The end |
| --- | --- | --- | --- |
| 91001 | `bd1ffb07`, which rests the cache for longer | Replayed the log, at up to 340,000 a second. It served after 267 s, and had given a statement and a receipt after 274 | **Passed,** with 41 million writes. But the record's index, 5 GB, was on a volume in memory, so that the disks would surely last |
| 91002 | `05b34f83`, which also [copies the state](an-empty-replica.md) | Had 9.4 GB after 44 s, and served after 65 | **Failed:** [its statement ran out of time](bugs/statement-fails-before-the-index-is-built.md). The replicas agreed, and the books were right |
| 91003 | With the first mend of that | My script did not empty its folder, and I noticed only after 270 s. It then had 15.4 GB after 118 s, and was still 4.6 million behind after 190 | Ended, as the disks could not last |
| 91004 | The same | Had 9.3 GB after 38 s, and served after 63 | **Failed:** its statement was blamed for a full heap. I did not wait for the checks |
| 91006 | The same, on the data that 91004 had left, with the second mend on the new replica | Had 12.8 GB after 127 s, and served after 228. One try at its statement overran, and it gave one after 244 | Ended after the silent leader, as the disks were filling. No violation until then |
| 91007 | That of `4c68448f`, with both mends, on other machines | Had 9.6 GB after 58 s, served after 110, and had given a statement and a receipt after 119 | **No verdict.** It came through all faults, with 4.4 GB of disk left after the last, and had reported no violation. My time on the machines ended while it checked the books, so neither they, the digests nor the record of answers were judged |

A quicker replica found what the slow one had hidden, since its index had always been ready first. My first mend covered only the cause that I had seen.

A write takes about 300 bytes of the state's disk until the history is at its budget, and then about 230. So the disks last for 50 million writes, and a replica that starts late has both more to copy and less time.

In 91003 and 91006 the lead moved just as the replica asked for its copy. Its neighbour's checkpoint was then refused as "not known to be of this node's history", and it fetched from another region, at 115 to 150 MB a second in place of 200 to 290. That is not mended.

### What each fault cost

Only 91001 has a report of all faults. Each silence or starvation lasted 11 to 14 s. A fault's figures also cover the seconds before I had caused it, and the recovery.

| At 90,000 a second | Excess p50; p99, ms | Gap, s | `recovery_s` | Longest wait, s | Events at p99, s |
| --- | --- | --- | --- | --- | --- |
| Healthy, in the first 11 s of the peak | 32; 100. In 91002: 41; 190 | | | | 0.11 |
| A follower restarts | 41; 182. In 91002: 54; 328 | 0.06 | 6.2 | 1.1 | 0.15 |
| An empty replica joins | 27; 151. In 91002: 39; 210 | 0.33 | 1.9 | 1.9 | 0.16 |
| The leader is silent | 26; 502 | 0.47 | 1.5 | 1.1 | 0.09 |
| Its region is silent | 39; 1,293 | 0.41 | 27 | 3.1 | 22 |
| A follower is starved | 35; 279 | 0.17 | 1.0 | 0.7 | 15 |
| The leader is starved | 40; 339 | 0.15 | 4.5 | 1.4 | 7.3 |

- **The aim of twice the healthy p99** is met for a restart, at 1.8 and 1.7 times, and **missed** for a starved follower and leader, at 2.8 and 3.4. Those of 3 s for a lost region, and of no wait over 1 s while a replica joins, are missed too.
- **After the region's loss in 91001, events were 22 s late at p99,** and still 15 and 7 s in the next two faults. None was lost. One central node had no idle core for 20 s after the region's return, so I guess that late feeds stayed on it. That was not traced.
- The starved leader handed over within 0.6 s, to another region, and the lead came back 2 s later. That is two moves for one fault. In 91007 it moved once.
- The lead also moved without a fault, as leaders found their machines slow: four times within 25 s in 91006, just after the follower's restart.

The comparison of all seven replicas took 102 s in 91001, 89 s in 91002 and 122 s in 91007, where it had taken about five minutes.

### Audits of cold data

Seven further machines ran `bench audit --cold --accounts 10000000 --rate 40000 --seconds 240`, seed 91005, with three drivers and the build of 91004. Each node was in a control group of 2 GiB, page cache included, so the accounts' 12.7 GB were 6.2 times its memory.

| | The quiet time | With eight auditors |
| --- | --- | --- |
| Excess p50; p99, ms | 25; 137 | 31; 182 |
| Wait p99, ms | 173 | 207 |
| Read from each of three nodes, of 50 MB a second that were asked | | 49.7 to 50.0 |
| Failed audits | | **None** |

Those three nodes read 93 to 110 MB a second from their disks, and the others about 40. No node died, all 15 million writes were checked, and the replicas agreed. The hosts withheld 0.2 to 3.1 cores on average, and the lead moved twice in the quiet time, which flatters the ratios.
Reading every payment back was still under way after ten minutes, so I lifted the limit for the rest of the checks. It is one run.
