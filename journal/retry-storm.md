# The retry storm: a line for each key

**Decided:** a loser waits in a line for its key, and costs nothing until its turn. Rounds of bounded size take calls from the fronts of the lines.
**Still holds:** yes, for the lines and rounds.
**Superseded by:** [a storm must not delay its neighbours](crowded-leader.md), for the window in the proposer.

## The problem

Procedures that read and rewrite keys, 5% of them hot and some with a scan, committed 55,000 a second
with 450 calls in flight, and about 200 a second with 9,000. The leader was deposed. The benchmark
had missed it, because its hot key took only adds and client transactions.

Reading the code gave four causes. Each made a commit dearer as more calls waited.

| Cause | Cost of one commit |
| --- | --- |
| Every release validated all who were parked behind it, and nearly all parked again | The number of waiters, on the core thread |
| A rerun's calls saw each other's writes in `get`, but not in `scan` or `lookup`. So only the first of those that scanned could win, and the rest ran for nothing | The size of the rerun |
| Reruns that were formed by different keys, but shared others, ran side by side and defeated each other | The number of reruns |
| Checking a range passes over every write since the run, so a longer queue before the sequencer made the sequencer slower | The length of that queue |

## What was built

- **Lines.** A loser keeps only the keys that it touched, its *claim*, and joins the line of the key
  that it lost on. A range's line is named by the range's start, because a queue's consumers each
  lose on another row. Nothing looks at a call again until it is at the front.
- **Rounds.** A round takes one call from each line in turn, up to 8,192 keys. Calls whose claims
  clash share a rerun, and independent ones get up to 16 threads. The next round waits for this one,
  for 5 ms at most, and for the writers that were parked behind it. So a parked writer is woken once.
- **A forecast that scans can see.** A rerun's writes lie over the snapshot, in order. A range then
  stands if nobody else wrote into it, and every call ahead went as forecast.
- **One pass checks the ranges of a whole step.**
- **The executor ends a rerun after 2 ms,** and hands back the rest. A line's share of the next rerun
  settles at twice the number that got through.

## Considered, and not built

These were rejected by reasoning, and were not measured.

| Idea | Why not |
| --- | --- |
| One serial queue for all losers, as in Aria's fallback | A call that lost on a quiet key would wait behind the whole backlog of the hottest, and all reruns would share one core |
| Ordered locks for every waiter, as in Calvin | One trip to an executor for each call, which [was measured before](lost-races.md) as `queue`. And a call that needs two keys passes one line's backlog on to the other |
| Sizing a rerun by what its calls' first runs took | A first run pays for cold reads and compilation, so the estimate is worst just when it matters |
| Guessing the IDs that a rerun's calls will get | They depend on what else is sequenced meanwhile |

## Two traps

A scanned row shows its version, and a forecast row has none yet. A placeholder would be a wrong
answer for a procedure that stores or returns it. So `Row.version()` throws on such a row, the rerun
ends there, and that call leads the next. Procedures that never ask pay nothing.

A queue's consumer that read `[start, row 500]` will read to row 600 by the time that it runs again.
Reserving what it had read would let any newcomer take row 600 and spoil the whole rerun. A call that
writes into what it scanned therefore reserves the range that it asked for.

## Measured

`RetryStormTest` counts the work, with 3,000 calls in flight and newcomers arriving during every
rerun. For one key, two of eight keys, a scan and rewrite, a queue, and a queue by index, a call takes
under 2.2 runs and loses under 1.2 times, and a rerun carries over 100 calls.

Three nodes and the driver on one busy 32-core machine, so the rates are only hints: the traffic
above committed 17,600 a second with 450 calls in flight, and 17,400 to 19,300 with 45,000, in one term.

`bench hot-keys --stages PROCEDURES,PROCEDURES_100X --voters 3 --rate 2000` at `f57c3a4`, one run, on the
same machine with a load average of 60 from other work:

| Calls in flight | Their commits a second | Other keys' wait, p50 and p99 | Elections |
| --- | --- | --- | --- |
| None | | 46 and 83 ms | 0 |
| 450 | 8,976 | 47 and 80 ms | 0 |
| 45,000 | 12,111 | 99 and 515 ms | 0 |

The rate holds, but other keys' waits do not: the aim was 1.2 times, and this is 6.4.

## What the storm does to everybody else

On seven machines, beside 40,000 ordinary writes a second, it was far worse. The leader's core thread was
full. Of its time, 28% went to checking scanned ranges against all that had been written since each run's
snapshot, which grows with the time that the run has queued, and 35% to lines and reservations. Nine
identities shared the storm, so none counted as a flood. The cure has to keep the crowd out of the leader.

One run each, with 45,000 calls in flight. The ratios are to the stage without a storm, and to the storm of 450.
The last column is what the rule costs ordinary traffic: `steady --rate 40000 --rewrites 30 --skew 1.0`.

| Rule in the proposer | Others' wait p99 | The storm's rate | Excess p99 with many rewrites |
| --- | --- | --- | --- |
| None | 184 times | 0.92 | Not run |
| Lost races shrink the slack in the flood's allowance | 129 and 134 times | 0.75 | 41 ms |
| A window on writes under way, cut by 2% at each lost race | 88 times | 1.0 | Not run |
| The same, cut by 10% | **2.05 times** | 1.5 | **336 ms** |
| Cut by 10% only if the loss was answered 60 ms late (`RaceWindow`, `5c04ec03`) | 16 times | 0.88 | 72 ms |

The second row failed because that allowance follows the last write to commit, and a storm's calls that
meet no rival commit quickly. The fourth protects the others best, but it throttles a large bank whose rewrites
lose now and then on a leader with room to spare. The last was kept as the one that harms neither case badly.
**It misses the aim of 1.2 times by far,** and its ordinary writes were still falling behind at the end of the 15 s.

The fourth and fifth rows ran on different machines, so part of their difference may be the machines'. Lateness is
a poor sign of crowding, as it also rises with a slow link. Try next: let the leader say in each answer how
busy its core thread is, and cut only on that; and make the range check's cost independent of a run's age.

## Data on disk

With 12% rewrites of skewed keys and more data than memory, version 0.1.0 fell behind from the start.
After this change and others, at `37ee799`, seven machines with 8 GB of accounts and 2.3 GiB each held
40,000 a second for 60 s. That run was stopped before its final check, and which change cured it was
not isolated. A rerun still reads cold keys one after another while it holds its reservation. Reading
them ahead, in parallel, was designed and not built, since the run no longer needed it.
