# Background threads in the idle class

**Decided:** a busy node that has its machine to itself moves its drain, flushes, compactions, indexer and auditors to Linux's idle scheduling class, for as long as cores are left and the drain keeps up. Its core threads run at nice -10.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Near their limit, the nodes of [seven 8-core machines](headroom.md) still had 1.5 to 2.7 idle cores. Yet their event loops and executors waited for a core half as long as they ran, and at 200,000 writes a second twice as long.
The kernel queued a thread that woke behind a flush or the drain. Our guess is that it takes a virtual core that sleeps for one that the host has taken away; that was not checked.

## The variants

One run of `bench steady` at 170,000 a second changed its variant every 3 s, and dropped the first second of each turn. So a row rests on six seconds. Entries went straight to the deciding voters in all rows.

| Background threads | Excess p50; p99, ms | An eastern follower's executors: run; wait, % of a core |
| --- | --- | --- |
| As before: the drain and flushes at nice 0, and compactions at 7 | 37; 119 | 99; 60 |
| Kept to four cores, and `core` to the other four | 24; 112 | 93; 47 |
| The drain and flushes at nice 10, and loops and executors at 5 | 26; 79 | 92; 56 |
| **In the idle class** | **24; 68** | 90; 21 |
| The same, with loops and executors at nice 5 | 23; 60 | 87; 23 |

At 90,000 a second the class changed nothing: 12.3; 36 against 11.1; 34. That is why [an earlier try](followers-at-peak.md) at that rate found no gain.

The optimising compiler was in the class in those rows. After an election it then waited longer than it ran, so it was taken out.

## Why it is not always on

A thread in that class has three thousandths of the usual weight. If other processes filled every core, a safepoint could wait seconds for it, and the leader would lose its lease.
So four times a second the node looks at the machine. It uses the class while it takes 30% of all cores, others take at most 35%, and 6% are idle.

Idle cores do not mean that the drain gets one. At 190,000 a second it fell from 42,000 versions behind to over 300,000, until the window was full and leaders handed over.
So the node also leaves the class while its window is over a fifth full.

Linux lets a thread leave the class only if the process may lower its niceness to zero. The unit file allows that. Without that right the node never enters the class.

## The core threads go first

A new leader that also served clients ran its sequencer for 53% of the time, and kept it waiting for a core for 31%. So a busy node raises `core`, the packer and the log's writer to nice -10. They run no user code. The threads that they started, such as the reruns', at first inherited that. `SCHED_FLAG_RESET_ON_FORK` now prevents it; what that does to contended keys was not measured.
In a steady run at 90,000 a second the excess was 14.1; 38 with that, and 15.5; 40 without. Its gain after an election was not timed by itself.
