# The JVM's options

**Decided:** nodes keep ZGC, and move its heap onto huge pages themselves. The optimising compiler inlines less and yields to the write path, but still leaves out the branches that it has not seen taken.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

After 25 s of load the compiler still took 4 to 6 µs of each transaction on every node. A change of leader made every node [discard much of its code](change-of-leader.md).
And profiles of a running node were flat, and full of cache misses.

## The method

Runs one after another differ by more than most options gain. So four lone nodes ran side by side on ten cores of one virtual machine, each with its own driver, the same seed and its own options.
The figures are µs for each transaction over 20 s, after 35 to 45 s of warm-up. *Work* is the `front`, `executor` and `core` threads together. Each row is one run, and only rows of one round can be compared.

| Round | Options | Work | Drain | Compilers |
| --- | --- | --- | --- | --- |
| 1, at 8,000 a second | As before | 110.8 | 3.8 | 11.5 |
| | **The heap on huge pages** | 105.0 | 3.9 | 11.8 |
| | G1, with a young generation of 64 MiB | 102.8 | 3.7 | 12.1 |
| | Generational Shenandoah | Did not finish | | |
| 2, at 8,000 | As before | 109.3 | 3.8 | 8.7 |
| | `PerMethodTrapLimit=1` | 109.9 | 3.6 | 8.6 |
| | `PerMethodTrapLimit=0` | 116.3 | 4.4 | 6.6 |
| | Less inlining: `InlineSmallCode=1000`, `FreqInlineSize=120`, `TypeProfileLevel=0` | 109.7 | 3.9 | 5.7 |
| 3, at 8,000 | Huge pages and less inlining | 109.4 | 3.6 | 6.9 |
| | The same with both trap limits at 0 | 117.9 | 4.4 | 5.8 |
| | That without Netty's checks, with more prefetching and no unrolling | 116.6 | 4.4 | 5.9 |
| | Huge pages, less inlining, and no profile of branches | 115.9 | 3.8 | 5.2 |
| 4, at 20,000 | As before | 50.3 | 3.0 | 6.0 |
| | **The heap on huge pages** | 48.5 | 2.8 | 4.5 |
| | The same with less inlining | 49.1 | 3.0 | 2.8 |
| | That with no profile of branches | 52.5 | 3.2 | 2.4 |

## Huge pages

ZGC's heap is shared memory, and Linux ignores `UseTransparentHugePages` for that unless an administrator changes a setting. But since Linux 6.1, `MADV_COLLAPSE` moves a range onto huge pages on request.
A node now does that once it has claimed its heap. It gains 4 to 5% of the work. On virtual machines whose hosts back memory at its first touch, the claim and the move together took 12 to 14 s of one niced thread.

The heap used to grow from the claimed 85% to its full size under load, in whichever thread allocated, and the collector began only at 94%. The claimed size is now its soft limit.

G1 gained a little more, but paused for 11 ms on average and up to 25, several times a second. Netty's checks cost too little to give up their protection.

## Discarded code

With the trap limits at 0 a new leader discards 17 methods in place of about 150. A limit of 1 costs nothing and spares nothing: 150 were discarded all the same.

| A frozen leader | Longest wait, s | With the limits at 0 |
| --- | --- | --- |
| Three nodes on ten cores, 20,000 a second | 2.0 | 1.3 |
| Seven machines, 90,000 a second | 3.3, before the old leader returned | 2.3 |

That looks like a clear gain, and we first took it for one. But on one machine the compilers of all nodes compete for the same spare cores. And in the worse run on seven machines, the host withheld 3.8 cores from the one eastern follower.
The new leader there reached 100,000 writes a second within 0.3 s of its election either way, since each machine has a core to spare for its compiler.

The price is paid all day. Side by side it was 7%. On the seven machines, before the fault, a western follower took 242% of a core against 209%, and the leader's `core` thread 80% against 72%. That thread's spare time is what [works off a backlog](failover-at-the-peak.md). So the limits stay as they are.

## Recompiling sooner

If code must be discarded, it can at least be cheap to make again. With less inlining each discarded piece is smaller. The optimising compiler also runs at nice 7 now. The two were timed only together.

| Seven machines at 90,000 a second, one run each | As before | As before | Both |
| --- | --- | --- | --- |
| That compiler on a western follower, after 15 to 23 s of load, % of a core | 27 | 25 | 17 |
| On the new leader, over its first 3 s | 189 | 196 | 93 |
| On its neighbour | 128 | 139 | 62 |

`bench failover` ran at 40,000 a second on a separate 32-core machine, in turn, with 7 s before the fault and 7 s around it:

| Code | Gap, ms | `recovery_s` | Longest wait, s | Excess p50; p99 before, ms | Time that the host withheld, core-seconds |
| --- | --- | --- | --- | --- | --- |
| Before | 609 | None | 1.94 | 7.6; 18 | 170 |
| Both | 743 | None | 15.8 | 7,213; 21,332 | 1,113 |
| Before | Did not finish | | | | 1,309 |
| Both | 529 | 1.43 | 1.14 | 6.9; 16 | 3 |
| Before | 600 | 2.24 | 1.70 | 6.7; 15 | 10 |
| Both | 582 | 1.54 | 1.34 | 7.5; 21 | 10 |

Only the last three runs had the machine to themselves. Less inlining costs about 1% of the work and perhaps 5% of the drain, for good. We accept that for a recovery that is a third shorter.

A node also initializes the classes of consensus and the write path when it starts, so that an election loads none of ours. That was not timed by itself.

## Not tried

- Other compile thresholds and numbers of compiler threads, and the heap without compact headers.
- Profiles in the start cache, from a training with failures in it. They might keep the rare branches at no cost to the rest.

We had feared that a compiler of low priority would keep a cold node cold where cores are short. One pair of runs did not bear that out. Five cold nodes and their driver shared ten cores at 20,000 a second.
Their backlog was gone after about 20 s with the lower priority, and 25 s without; the second cluster also changed its leader once.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Install":

- `-XX:+DisableExplicitGC` in `TIDEMARK_JAVA_OPTIONS` has no effect.
- On a Linux before 6.1, a node near its capacity gains a few percent if you write `advise` to `/sys/kernel/mm/transparent_hugepage/shmem_enabled` at each boot.
