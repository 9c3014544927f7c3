# The slowest 1% of writes

**Decided:** short turns for the write path, several streams for small messages, Reno on short links, and a watch on the near relay.
**Still holds:** the first two.
**Superseded by:** [routes](routes.md), for relays and congestion control.

**Problem.** At 90,000 a second the median write waited 22 ms beyond the floor and the slowest 1% at
least 82, and nobody knew where. Unless a row says otherwise, figures are from seven 8-core virtual
machines with the reference links, an MTU of 60,000 and the kernel's defaults, under `bench steady
--rate 90000 --accounts 300000`.

## Where the time goes

A throw-away patch timed each hop on the clock of the machine that it was on. These are 10 s of seed
511 (`3725965` with the change of `428be9b`), for a bank in the east, whose floor is 20 ms. Rows marked *
are differences between medians.

| Hop | Median, ms | p99 |
| --- | --- | --- |
| The client's spacing | 0.1 | 2.4 |
| Client to follower and back, with the follower's beat* | 4.5 | |
| The follower's queue and executor | 0.4 | 2.2 |
| Its message to the leader fills | 0.6 | 1.7 |
| Follower to leader and back, with the beats of the reply* | 5 | |
| The leader's beat | 0.5 | 2.6 |
| Entry spacing and the sequencer | 2.2 | 7.2 |
| From sealing to commit, less the floor | 4.8 | 12.5 |
| – of which packing; a follower's apply; its sync | 0.4; 0.5; 0.8 | 2.1; 1.9; 3.1 |

About half is the machines' own network. It is a single-threaded tunnel, which took 75 to 80% of
a core on the leader, and a round trip inside a region that is under 2 ms when idle took about 4. The
floor allows nothing for those two round trips. **So the goal of 15 ms at p99 is out of reach on these
machines:** the median is already there, and no hop of ours is worth more than 2 ms of it.

## What was tried

Each setting was switched on for 10 s in turn within one run (seed 512), three times over. Figures are
an eastern client's whole wait, median / p99, in ms.

| Setting | First | Second | Third | Kept |
| --- | --- | --- | --- | --- |
| None | 37.7 / 63 | 35.9 / 51 | 36.7 / 53 | |
| A beat of 0.5 ms | 35.6 / 51 | 35.9 / 50 | 39.9 / 61 | No |
| Entries 1 ms apart | 36.4 / 54 | 36.0 / 84 | 39.4 / 83 | No: 1 ms less in the leader, lost again in more packets |
| Two copies from the leader, the eastern relay feeding one central node | 35.8 / 49 | 37.7 / 60 | 39.1 / 54 | No: the tunnel fell only from 79% to 74% |
| Short turns for the write path, lower priority for flushes | 35.5 / 47 | 39.0 / 55 | 36.6 / 48 | The first half |

Those variants were switches in the same throw-away patch, and were not committed.

**Short turns** (`2e417f9`). With three cores idle, the threads of the write path still spent a third
to a half as long in the run queue as running. A 0.3 ms scheduler slice lets them in ahead of a
compaction. Alternating each 10 s for two minutes (seed 513), the east's p99 had a median of 51 ms
with it and 55 without.

**The relay in the leader's region** (`d0c732d`). In some 10 s spans the p99 of a commit was 67 ms in
place of 32, which is the way round by the west, and the link to one eastern follower was slow in the
same span. That follower relays to the other, and a commit needs one of the two. The repair timer of
40 ms came too late, and never fired for a link that was slow but moving. Now the leader sends a
neighbour its own copy as soon as another region has acknowledged what it lacks. In twelve spans
since, the worst was 41 ms. The whole run's excess p50 / p99 / p99.9 went from 17.8 / 44.5 / 82 ms
(seed 511) to 15.7 / 36.7 / 63 (seed 513, short turns on for half of it).

**The leader's word** (`c69ca88`). A follower held each reply until the entry and the watermark had
come through a relay and its own core thread. Having the leader answer only at commit was rejected
before it was built: the followers' flow control counts unanswered writes, and would have capped the
uncommitted tail. So the ID still comes at once, and each later message names the latest commit.

## Congestion control

Earlier runs needed CUBIC set by hand, and BBR's ten-second probe was the suspect. **Bare TCP did not
show it.** With messages of the product's sizes and rates, for about 30 s each, delay beyond the
least, in order of sending, p99 / p99.9 in ms:

| Link | Streams, MB/s | BBR | CUBIC | Reno |
| --- | --- | --- | --- | --- |
| 20 ms, 0.01% loss | 4, 26 | 5.7 / 24 | 3.9 / 16 | 4.9 / 24 |
| In a region, all cores busy | 4, 50 | 6.7 / 9.4 | 7.0 / 11 | |
| 20 ms, 1% loss | 4, 12 | 29 / 41 | 30 / 55 | 30 / 52 |
| The same | 8, 12 | 38 / 62 | 38 / 65 | |

The product did: at 125,000 a second, one run each, excess p99 was 131 ms with BBR and 59 with CUBIC.
The likely cause is that BBR paces a stream at the rate it has lately carried, so the backlog after a
hiccup drains slowly. That is not proven, and Reno itself was not run against BBR in the product.

Since `428be9b` nodes choose for themselves. They take Reno, because an unprivileged process may not
choose CUBIC on these kernels. Forcing it everywhere would have fitted these machines only: at an MTU of
1,500 and 0.01% loss, four Reno streams carry about 15 MB/s over 48 ms, and 26 are needed. So a link
whose packets are too small for its length keeps BBR. That case is reckoned, not measured.

## A lost packet

A loss holds up its TCP stream for a round trip. At a message each millisecond and 1% loss, the one
stream from the west to the leader was held up about half of the time, and so was the one back.

Since `917643e` forwarded messages take eight streams in turn, and acknowledgements four. While the
receiver sees frequent hold-ups, each message goes on two streams; not always, because packets are
what the leader is short of. Entries gain little from this, as they are used in order, which is why
the reply had to stop waiting for them. UDP would avoid hold-ups altogether, but would need its own
encryption and congestion control, and was not built.

| `bench lossy`, one run each | Commit | Seed | Excess p50 / p99, ms | Western banks' mean p99 |
| --- | --- | --- | --- | --- |
| Emulated, before | `915c92e` | | p99 117 | |
| Emulated, several streams; load average 30 | `f65fd7f` | 501 | 25 / 75 | 99 |
| Emulated, also the leader's word; load average 34, driver 7 ms late | `c69ca88` | 502 | 34 / 136 | 132 |
| Emulated, load average 69, driver 64 ms late | `990b931` | 503 | 351 / 2,413 | 833 |
| **Emulated, little other load** | `bd7be43` | 504 | **16 / 32** | 64 |
| **Separate machines, real loss** | `7ee9548` | 515 | **11 / 34** | 44 |

The rows with a late driver measure a busy machine. Neither good row is an ordinary network. The
emulator loses 1% of 1,460-byte segments but never shrinks a window. The machines do shrink windows,
but lose 1% of packets that hold a whole message. **Real loss at an MTU of 1,500 was not run.**

## A follower that stalls

A client noticed only silence, after 250 ms or more. Resending each late write elsewhere would double
the load whenever the *leader* is slow. So since `f65fd7f` a late follower only stops getting new
writes. What it holds is sent again on evidence that the fault is its own: it misses a ping, or the
other follower answers in the usual time.

Catch-up ran as fast as the leader could read its log, and a repair brought ten seconds of direct
copies. Both flooded the leader's links. `3725965` rations the first and shortens the second.
The ration was the rate of writes plus 32 MiB/s in the run below. That made catch-up needlessly slow
at lower rates, so it is now at least 96 MiB/s, which at 90,000/s is a seventh more.

One run at `7ee9548`, seed 514, 200,000 accounts, with processes frozen in turn. The mean wait is
ordinarily 55 ms and the longest in a second 110 to 200.

| Frozen | Mean wait in the worst second, ms | Longest wait, ms |
| --- | --- | --- |
| An eastern follower, 3 s | 64 | 304 |
| A western one, 3 s | 66 | 344 |
| A central one, 3 s | 67 | 454 |
| The leader, 25 s | 1,101; the gap was 635 ms and the backlog gone after 6.8 s | 5,049 |
| Its return and catch-up | 62 | 208; it had been 8,000 |

The longest waits are more than the design should allow, and were not traced. They match the old
250 ms detection, which a client fell back on if it had already moved writes in the last second. It
may now do so twice in a row, which has not been measured.

Resends do not explain the 6.8 s: the new leader admitted 6.77 million writes for 6.70 million
commits, and half of the difference is the workload's own duplicates. It committed about 5,000 a
second for half a second and 80,000 for the next two, which looks like code that is not compiled yet.
Reading the client had shown three faults that were mended before this run: writes stayed with a new
leader that had forwarded them to the old one, went to followers that knew no leader, and avoided
every follower for a second after an election, because all had refused during it.

For 5 s after the backlog, waits were 45 ms longer, as they are when commits go by the west. The guess
is that a follower which the majority needed was on its ration. Such a follower is now exempt; only
the simulator has run that.
