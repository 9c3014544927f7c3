# The noisy rig

**Decided:** `bench rig --noisy` stalls cores inside the kernel, and gives one follower a busy host and a slow tunnel.
**Still holds:** yes. Its noise must not change while commits are compared under it.

## The problem

At 90,000 writes a second, release 0.5.0 has an excess p50 of 4 ms on [the rig](rig.md), and of 16 to 20 [on seven machines](release-on-seven-machines.md).
Their hosts delay wake-ups and packets, which cost almost nothing on the rig. So the rig could not judge a change to how threads and nodes hand work over.

## What the machines do

Probes ran on all of them under that load, while the excess was 16; 62 ms. One was a real-time thread that slept, and the other a UDP echo between such threads.

| Machine | A wake-up is late by: p50; p99; mean, ms | An echo inside the region: p25; p50; p90; p99, ms |
| --- | --- | --- |
| The leader, and four followers | 0.04 to 0.06; 0.2 to 0.6; under 0.1 | 1.7; 2.3; 4; 7 |
| A western follower | 0.08; 3.1; 0.3 | |
| One follower beside the leader | 0.22; 8.4; 1.0 | 7; 10.7; 22; 38 |

**The noise is not even.** One or two machines are bad for minutes, and most of their delay is that of packets. On an idle cluster the bad one's echo took 2.7 ms.

## How to stop a core

| Option | Result |
| --- | --- |
| Freeze the process in turns, as [a starved node](starved-nodes.md) is | Not run. It stops all threads at once, so a further hand-off costs nothing |
| A real-time spinner on each core | Not run. The scheduler sees it, and wakes the thread on another core. It also cannot wait for a core to wake |
| A preloaded library that spins after each blocking call | Not run. It needs no root, but it misses any other way to wait, and would favour a design that uses one |
| **A BPF program that spins when the core leaves idle, and another on a timer while it works** | The scheduler cannot see it. It needs nothing of the nodes, and hits the client and the links too |

The two programs are assembled in Java, so they need no compiler. They end when their process does. They cost root, x86-64 and Linux 6.9.
The kernel's own count agreed with the table: 22,000 wake-ups a second with a mean stall of 0.2 ms took 4.5 cores.

## The first model was even, and wrong

It was built before the probes, and stalled all 32 cores alike. A round trip inside a region took 2 ms. These are single steps of 8 s with 0.5.0's nodes, and the excess is that of the follower's banks.

| Mean stall on waking, ms | Stalled while busy | Cores withheld | Excess p50; p99, ms |
| --- | --- | --- | --- |
| None | None | 0 | 9.2; 17, and at the end 9.0; 15 |
| None | 8% | 1.0 | 12.7; 31 |
| 0.1 | 4% | 3.4 | 19.2; 35 |
| 0.2 | None | 4.5 | 21.9; 37 |
| 0.2 | 8% | 5.6 | 24.8; 42 |
| 0.39 | 12% | 8.4 | 36.6; 63 |
| 0.45 | 9% | 9.3 | 27.8; 41 |
| 0.49 | 8% | 9.2 | 33.0; 52 |

- **Half of the 16 to 20 ms needs no noise.** With 2 ms inside a region, and links whose threads sleep, the median goes from 4.3 to 9. A write crosses the region four times, and the floor counts none of them.
- A mean stall of only 0.2 ms adds 13 ms. That is far more than 14 hand-offs times 0.2. My guess is that a stall also holds up whatever is woken on that core meanwhile, and that the links' three threads count several times.
- **No even noise fits both figures.** Its p99 is 1.5 to 2.4 times its p50, and the machines' is 2.5 to 3.4 times. A sum of many like delays has a short tail.

## The second model has one bad machine

The measured follower has the bad host, and all other cores a calm one. The excess is that of all banks, so the calm machines set the median and the bad one the p99.

The bad machine's echo, less the usual 2.3 ms, is almost exactly the sum of two exponential waits with a mean of 5 ms. So its links pass packets only at random instants, which all its connections share.
A random delay for each packet would have been simpler. But TCP keeps the order, so the delay would then grow with the number of packets, and favour a design that sends few.

These steps took 10 s, with 0.5.0's driver and client. *As probed* is the bad machine's table of wake-ups, with a mean of 1.1 ms. *Half* has 0.5 ms, and the calm hosts 0.04.

| The follower's cores | Its tunnel, ms | Other cores | 0.5.0: excess p50; p99, ms | 0.4.0 |
| --- | --- | --- | --- | --- |
| As probed | 4 | Calm | 17.3; 60 | 24.2; 79 |
| As probed | 2.5 | Calm | 16.3; 47 | 22.8; 63 |
| As probed | 1 | Calm | 15.5; 36 | 20.6; 47 |
| **Half** | **4** | **Calm** | **15.9; 58, and 16.6; 59** | **22.1; 68, and 22.3; 69** |
| Half | 2.5 | Calm | 15.2; 43, and 15.9; 45 | 20.6; 56, and 20.2; 54 |
| Half | 2.5 | 0.15 ms | 22.8; 52 | 27.8; 62 |
| Calm | 4 | Calm | 15.4; 55 | 20.6; 66 |

I chose the row that came nearest to both releases' figures. Its tunnel has 4 ms and not 5, since the links' own threads are stalled too.
**The stalls of busy cores were not probed,** so they are a guess: 1% of the time on a calm host, and 8% on the bad one. The host so withholds about 1.5 of that follower's seven cores.

## The result

`bench rig --noisy --rate 90000 --seconds 15 --no-digest --check-rows 1` ran in turn on new seeds, 64201 to 64203, on a virtual AMD EPYC of 32 cores. The driver and client were those of `e416c52b`, with this tool added. No answer was wrong, and the lead did not move.

| Excess, ms | 0.5.0 (`e416c52b`) | On seven machines | 0.4.0 (`903f8db4`) | On seven machines |
| --- | --- | --- | --- | --- |
| p50 | 15.4, 15.7, 15.8 | 16 to 20 | 21.5, 19.5, 20.6 | 19 to 22 |
| p99 | 56, 57, 58 | 50 to 64 | 68, 65, 67 | 66 to 107 |
| The follower's banks: p50; p99 | 35 to 36; 64 to 68 | | 41 to 43; 76 to 79 | |
| The other banks | 14; 27 to 28 | | 17 to 19; 32 to 37 | |

So it ranks the releases rightly, and its figures lie at the calm end of the machines'. **The median of 0.5.0 is up to 0.6 ms below their range,** and its ratio to 0.4.0's is 0.72 to 0.81, where they had 0.86 to 0.98. Expect a gain in the median to be smaller there.

## What it cannot judge

- **Which node a client writes to.** Each bank is tied to one node.
- **Much of the p99.** With calm cores and only the slow tunnel it is 55 ms. Only fewer crossings to the bad machine shorten that.
- **Processor time, and so the capacity.** A stall of a busy core counts as the running thread's time.
- **A host that limits the machine's total.** A thread that spins and never sleeps escapes the stalls on waking. On the real machines, [spinning made waits longer](where-the-time-goes.md#on-a-million-accounts).
- **A bad host under the leader,** or one that changes.

No test stalls a core, since that would disturb the tests beside it. `StallsTest` covers the refusal, and `TunnelTest` the tunnel.

## The quiet rig's p99 depends on the machine

The manual gave 12 ms, from `5998a203`. On another machine, the release itself then had 36, 25 and 25 ms, and 0.4.0 had 52, 24 and 23. Later runs of the release had 14 and 15, but lasted 30 s in place of 15.
So both builds ran in turn on one machine, for 15 s and without start caches, on the seeds 64001 to 64003. Its host withheld nothing.

| | `5998a203` | `e416c52b` |
| --- | --- | --- |
| Excess p50, ms | 4.4, 4.2, 4.4 | 4.5, 4.0, 4.5 |
| Excess p99 | 12.9, 13.8, 12.7 | 13.8, 11.9, 13.2 |

**It was neither the build nor the method, which leaves the machine.** That one was not at hand again, so what disturbed it is not known. Its driver was up to 5 ms late at p99, against 3 here.
Little is needed: in the first model, stalls of busy cores that took one core in 32 nearly doubled the p99.
