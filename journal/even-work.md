# The work after the commit, in short turns

**Decided:** the drain writes its rows in short turns, and still shows them five times a second. A flush spreads lost time over all that is left of it. The collector's settings stay as they were.
**Still holds:** for the flush and the collector. **The gain was small:** about 0.5 ms of a p99 of 13.
**Superseded by:** [Deleting what showed no gain](deleting-unproved-gains.md), for the drain.

## The problem

At 90,000 a second the drain ran for 58 ms in every 200, and a flush in steps of up to 17 ms. The slowest 1% of writes [came in stretches](commit-path.md), and nobody knew which thread caused them.
All runs here are of [the rig](rig.md) at that rate, on a quiet 32-core virtual machine (AMD EPYC, family 25), with no wrong answer. The tools are in the commit "Keep the tools that timed the work after the commit", which was reverted.

## The ceiling

A throw-away build switched all nodes between three variants within one run of 95 s.

| All work after the commit | Excess p50; p99, ms | The median slot's p99 |
| --- | --- | --- |
| As it was | 5.5; 15.7 | 14.9 |
| In turns of 0.6 ms | 4.9; 14.8 | 13.1 |
| Paused | 4.9; 12.8 | 12.1 |

So no engine can take more than a fifth off the p99. The first row follows the catching up after a pause, and may be too high.

Another run of 60 s read every thread's time each 7 ms. These are the largest rises, in percent of a core.

| Threads | During any write | During the slowest 1% |
| --- | --- | --- |
| **The leader's collector** | 4 | **35** |
| A stand-in's drain; the follower's | 27; 26 | 42; 35 |
| The leader's compiler | 8 | 17 |
| The follower's flush; the leader's | 21; 20 | 28; 27 |
| The follower's tree | 8 | 10 |

So the tree and the indexer were left alone.

## Short turns

| Way | Verdict |
| --- | --- |
| Drain every 10 ms | Each drain makes a layer for scans to look into, and costs over 0.1 ms by itself. Not built |
| Sleep inside the drain | The first experiment. The engine would be twice as far behind, and the window larger |
| **Write the rows as they commit, and show them later** | Kept. If a flush takes the buffer meanwhile, those rows count as a drain that failed, which the engine already survives |

Four runs of 56 s changed between bursts and turns of 2 ms every 2.15 s. Two had other settings of the JVM, which are described below.

| Excess, ms | Bursts | Turns |
| --- | --- | --- |
| p90 | 8.2; 8.1; 7.7; 7.7 | 7.9; 7.8; 7.8; 7.3 |
| p99 | 14.9; 13.4; 12.2; 12.8 | 12.5; 13.3; 13.1; 12.0 |
| p99 outside the collectors' cycles | 12.6; 11.7; 11.6; 11.2 | 11.7; 11.6; 11.8; 11.2 |

Turns won three of the four. But each begins with cold caches. So they now last 4 ms, **which was not timed on the rig.** These are µs in a replay at 90,000 a second, side by side on busy cores (family 26), once.

| | One burst | Turns of 2 ms | Of 4 ms |
| --- | --- | --- | --- |
| The drain, with its helper | 2.76 | 3.09 | 2.87 |
| Its median turn, ms | 32 | 2.3 | 3.6 |

At 160,000 a second turns are no dearer than bursts, as the record needs no second thread: 2.55 against 2.68.

## Why a concurrent collection hurts

ZGC's pauses take 0.04 ms. But twice in each cycle it arms every compiled method, and the first thread to enter one patches it. On a processor without `SERIALIZE`, as AMD's are, that ends with `CPUID`, which a hypervisor traps: 4 µs here.
Four fifths of the barrier's samples lie in that one function. In a profile of a real leader the barrier took 1.7% of `core`, all in those two lumps.

The leader had a cycle every 5 s and the follower every 3 s. A tenth of all writes met one, and their p99 was 18 to 25 ms. Without them the whole p99 would be 11.5 in place of 13.

| Setting | Cycles of the leader; the follower | Excess p99 | Verdict |
| --- | --- | --- | --- |
| As it is, twice | 11; 18 and 12; 18 | 13.8; 12.3 | Kept |
| `-XX:-ZProactive` | 11; 19 | 13.2 | A proactive cycle only takes the place of another |
| That with the usual limits for inlining, so fewer methods | 12; 16 | 13.0 | No shorter stalls. But the follower took 27.1 µs beside its compiler, against 28.6 and 29.6. It is [a trade against recovery](jvm-options.md), and one run |
| G1, with a goal of 10 ms, for 30 s | 32; 38 | 26.0 | Its pauses are longer than these stalls, and more |

So only less garbage helps, or a larger heap.
