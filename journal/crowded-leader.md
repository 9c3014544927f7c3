# A storm must not delay its neighbours

**Decided:** the leader says how busy its core thread is, and an identity whose writes it has to run is held back, at its own node, before a queue forms. Executors are shared by time.
**Still holds:** yes. Other keys' p99 wait is 1.24 to 1.27 times the usual, which just misses the aim of 1.2.
**Superseded by:** [contention over long links](far-contention.md), for how the window opens and closes. The figures here are from before that.

## The problem

[Lines](retry-storm.md) gave a storm of contending calls a plateau, but other keys' p99 wait was still 16 times
the usual. Four rules in the proposer had been tried without knowing where those writes waited.

So each stage was timed first, with histograms inside the nodes, which also takes the driver out of the figures. The storm
has its own nine identities and clients, so it shares no queue of an identity with the others. All runs here are single runs of
`bench hot-keys` beside 40,000 ordinary writes a second, on seven 8-core virtual machines at an MTU of 8,500. The machines
were slow and uneven: the host took up to a quarter of some nodes' time. Compare within a row.

## Where the others waited

There were three queues, each hidden behind the one before. Times are in ms, and are the range over 5 s slices.

| State | In the follower's queue, p99 | Before the sequencer, p99 | Core thread busy | Others' wait p99 |
| --- | --- | --- | --- | --- |
| No storm | 2 to 5 | 2 | 33% | |
| At the start, 45,000 in flight | 6 to 310 | 77 to 171 | 89 to 94% | 2.0 times a noisy 176 ms |
| Cheaper checks and the new window, 720,000 in flight | 28 to 104 | 3 to 21 | 75% | 1.47 times |
| And executors shared by time, 180,000 in flight | 12 to 28 | 2 to 7 | 60 to 69% | 1.21 times |
| And cheaper scans, so that the core is the limit again | 4 to 6 | 6 to 47 | 84 to 88% | 1.75 times |
| And a lower floor, in three runs with 180,000 to 360,000 in flight | 4 to 5 | 5 to 17 | 66 to 70% | **1.24, 1.26 and 1.27 times** |

**1. Before the sequencer.** Of the core thread's time, 28% went on testing *ordinary* writes against scanned ranges,
and 13% on testing them against reservations. Each test was a binary search over whole keys, and each proposal made its own pass.
Now a step makes one pass, and a write is ruled out by its table (`SpaceFilter`) or by a small Bloom filter. The two
fell to 9% and 5% (`f9c432fd`).

That alone only lets a closed loop go faster until the thread is full again. It has to be stopped short of that, so each
answer carries the thread's utilization over 20 ms (`2dc1ce79`). The rule is in `RaceWindow`. Every answer opens an identity's window by one,
and a write that the leader ran closes it by 0 at 65% busy, up to 16 at 100%. With a share `p` of such writes the
leader settles where `p` times that cost is 1. A storm, with `p` near a half, is held at about 70%. A bank with `p` under a sixteenth
is exempt. At first it was only left to outgrow its cuts, and the cap on bursts then held the largest bank hundreds of times a second at 90,000 plain writes.

**2. In the follower's queue.** Identities took turns by count. A storm's call took 300 µs and a transfer 20, so the largest
bank, which needs several times a storm identity's turns, fell behind. An identity now sits out a turn for each 50 µs
that its run took. A third of the storm's calls also scanned on the follower only to be run again by the leader; such a
run now stops at its first range (`9d23b598`).

**3. At the window's floor.** When scans became cheaper, nine identities on two followers with 16 writes each were enough to fill the
core thread. The floor is now 4 (`a1933d04`), and a wide window loses a sixteenth at a time, because the storm's first burst had lasted half a second.

## The best number in flight

450 had been a guess, and gives only half of the plateau, as a call takes 45 ms. The benchmark now climbs from 225 to 7,200
and takes the least number within 90% of the highest rate. Noise errs toward a larger number, and so a harder test.

| In flight | 225 | 450 | 900 | 1,800 | 3,600 | 7,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Commits a second, over 1.4 s each | 4,690 | 9,605 | 17,558 | 18,899 | 19,414 | 21,191 |

That run chose 3,600, which then committed 27,474 a second, and 360,000 in flight committed 30,000. With 1,800 and 180,000, two more
runs gave ratios of 1.19 and 1.16. There was no election and no violation. The ratios are above 1 partly because the storm's rate also counts the
seconds between stages, in which it has the cluster to itself, and a backlog uses those better.

## Considered, and not built

These were rejected by reasoning, and were not measured.

| Idea | Why not |
| --- | --- |
| Equal shares of the leader for all identities | The largest bank sends twice as much as any of the storm's, so it would be held first |
| Reruns only in the core thread's idle time | The crowd would wait in the leader's lines and hold its nodes' credit |
| Shipping runs that scanned | It would spread their cost over six followers, and is the next step for applications that scan in every call. But the leader would check ranges across a round trip's worth of writes, which needs an ordered index on the core thread |

## Wrong guesses

- **"A window should count all writes under way."** Then a slow commit closes it, though commits cost the core thread nothing. It
  counts only writes that the leader has not answered, which bounds the leader's queue directly.
- **"Lateness is a sign of crowding."** Measured from the start of a write it includes the link. It is now measured from the
  leader's receipt, and catches what utilization cannot: a line for one key, or for the leader's executors.

## What is left

The leader still runs every call that scans, on about three cores, and its core thread's steps then take 6 ms at p99 where they took 1.
Starting the cuts at 55% busy gave 1.22 times in one run, on other machines, for a fifth less of the storm's rate. That gain is within
the noise, and the rule would also hold back banks that rewrite much, so it was not kept.

A storm from hundreds of identities is held only to four writes for each identity and node. A flood of calls that lose no race, from several
identities, is not held at all until credit runs out.
