# Where a write's time goes at market close

**Decided:** event loops stay off the proposer's lock under load, and a batch fills for 2 ms. The collector, the
threads' priorities and the choice of node stay as they were.
**Still holds:** yes, but for the 2 ms.
**Superseded by:** [fewer hand-offs](hand-offs.md), for the timer and the lock.

## The problem

At 90,000 a second the rebuilt write path was no quicker than release 0.1.0, and on some machines it collapsed to
waits of seconds. Totals could not say why, so a throwaway build timed each stage and printed its percentiles every 5 s.
The kernel's counters gave each thread's time on a core, and its time waiting for one.

All runs were on seven 8-core virtual machines with the reference links and 100,000 to 200,000 accounts. The hosts withheld
between 0 and 48% of a machine's time, differently in each run. So where possible a switch was flipped every 10 s inside one run.

| Stage, on a follower beside the leader | p50, ms | p99, ms |
| --- | --- | --- |
| In the proposer's queue | 0.7 | 7 to 50 |
| Run, and in the open batch | 0.4 | 2 |
| From sending until the leader is known to have it | 7 to 10 | 20 to 36 |
| Of that, waiting for the sequencer | 1.1 | 5 |
| On the leader, from an entry to its commit; the floor is 20 | 30 to 38 | 55 to 100 |
| From the answer to the event loop | 0.5 | 5 to 22 |

## The roofline on these machines

| Node | Busiest threads, in % of a core | In all |
| --- | --- | --- |
| Leader | Core 55, decoding proposals 38, drain 32, flush 30 | 2.6 cores, and 0.6 for the machine's tunnel |
| Each of its two neighbours | Executors 80, event loops 76, drain 40, flush 33, core 23 | 3.7 cores, and 0.7 |
| A far follower | Event loops 45, drain 40, executors 37, flush 32 | 2.7 cores, and 0.5 |

No machine was ever more than about three quarters busy. At that point its threads already waited for a core for as long as they
ran, because the guest's kernel packs them onto few cores. So there are about six cores to spend, and **the limit is the two
followers that serve half of the banks,** not the leader. They also relay the log. Their profile is flat: the largest
single items are waits for memory in the window (12% of an executor) and system calls (21% of an event loop).
A client sends about three writes to a message and is answered in kind, so its packets are already the fewest that this traffic allows.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| Event loops put writes in a queue that the proposer's timer empties | In one run, an answer's p99 wait for its loop fell from 19–32 ms to 7–23. The proposer's queue did not change | Yes |
| A batch fills for 2 ms, as the leader begins entries no more often | Proposals fell from 4,800 to 2,800 a second, and the leader's decoding thread from 41 to 34%. The median pays 0.5 ms | Yes |
| A run is encoded straight into its proposal | An executor's garbage fell from 11.0 to 8.5 KB a write, together with other work on it. No gain in time could be told from noise | Yes |
| A read looks up its caller's revocation only after a setting has changed | That was 26% of a reader's time. Not timed by itself | Yes |
| G1, whose heap gets huge pages here | The leader took 26.3 µs in place of 29.4, and followers the same as before. Pauses of 8 to 20 ms came every second | No |
| Generational Shenandoah | The store alone took 34.4 µs in place of 32.4 | No |
| The drain, flushes and the compiler at a lower priority, or in the idle class | Best in one run's two rounds, and no different in the next two runs | No |
| A client moves to a near leader that is less busy than its follower | The leader took 7,000 writes a second. Excess p50 and p99 were 55 and 834 ms, against 52 and 903 | No |
| A follower whose executors are late leaves up to 256 quick runs to the leader | Its queue's p99 was 58 to 285 ms with it and 160 to 800 without, in one run | No, see below |

None of the rejected changes was committed. Spilling runs to the leader is the most promising of them. It cannot tell a lasting
shortage from the first 20 ms of a burst, so it broke the tested rule that each write of a backlog runs once, and not on the leader.
By then clients had also learnt to [keep off a node that cannot keep up](failover.md), which relieves the same queue.

## Wrong guesses

- **"The long queue is one of the fairness rules."** Counters on each rule showed that they seldom held anything. The executors were
  short of processor, and the fair queue gives the whole shortfall to the largest bank, which is more than 1% of the traffic.
- **"With the loops off the lock, the collapse is gone."** It moved: reads and answers stayed quick, and writes queued.
- **"The code has become three times slower."** Between two builds, a node had learnt to make its start caches in the background,
  which takes about two cores for its first minute or more. Every run on a fresh install measured that. The threads of the node
  summed to 49% of a machine that was 76% busy, and that gap gave it away. Set `TIDEMARK_CACHE=off` for a benchmark on fresh nodes.
- **"A short run is a steady state."** The compiler makes about 2,500 methods in the first 30 s of load, and still takes a tenth of a core.
