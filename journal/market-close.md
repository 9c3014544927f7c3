# Getting to 90,000 a second on separate machines

**Decided:** a backlog must not feed itself, and a busy cluster takes writes through its followers.
**Still holds:** both, now at every rate.
**Superseded by:** [one write path](one-write-path.md), for the busy mode.

Seven 8-core virtual machines with the reference links, and one driver machine in each region. Each
row below is a single `bench steady` run of 20 to 30 s on 200,000 to 1,000,000 accounts, so only large
differences mean anything. The machines were not equal: two of them lost 10 to 13% of their busy time
to the hypervisor, the best under 2%. Their traffic passes through a single-threaded tunnel that
runs on their own cores. [Another page](figures-of-the-first-release.md) has the final figures.

| Step | Rate | Excess p50 / p99, ms | Leader, µs a transaction |
| --- | --- | --- | --- |
| First run (`f01a9f7`) | 40,000 | 18 / 85 | 108 |
| A second run on a used cluster (`574f855`) | 40,000 | collapsed to 2,000–6,000/s | 175 |
| Direct I/O, CUBIC | 40,000 | 10 / 34 | 96 |
| Intake gate (`846dde2`), warm | 60,000 | held, waits over 100 ms | |
| Bloom filters, three copies (`c059c68`) | 60,000 | 29 / 150 | 76 |
| Writes through followers (`7dde23f`) | 60,000 | 14 / 39 | 67 |
| The same, on the noisiest machine | 80,000 | not held | |
| Executors yield, cheaper lookups (`a5feb0c`) | 90,000 | 22 / 92 | 52 |

## 1. The first touch of memory

The first profiles were dominated by the kernel zeroing pages. On these machines, touching 512 MiB
for the first time takes 1.4 to 2.0 s, because each fault goes to the host. It showed in three
places: ZGC growing its heap inside application threads, the page cache behind the log (60% of the
log writer), and the page cache behind RocksDB's flush (47% of the flush thread).

The heap is now fixed at 3 GiB and touched at the start; the log and flushes use direct I/O. A synced
48 KiB append fell from 0.43–0.59 ms to 0.27–0.34 ms. The cost is at start-up, which takes up to
17 s on a machine whose memory is untouched. Direct *reads* were a mistake: a scan then waited for
the disk row by row, and checking the books took 40 s. They went back through the page cache.

## 2. The collector was not the problem

We guessed that ZGC's lack of huge pages (its heap is shared memory) explained the high cost of
everything. It did not.

| Collector | Where | Excess p99, ms | Leader, µs |
| --- | --- | --- | --- |
| ZGC | One machine, 40,000/s, three alternating runs | 23.7, 14.1, 12.7 | 118, 110, 111 |
| G1 and malloc on huge pages | The same | 24.8, 28.3, 24.8 | 110, 113, 113 |
| ZGC | Separate machines, 60,000/s | 150 | 76 |
| Generational Shenandoah on huge pages, compact headers | The same | 513 | 77 |

ZGC stays. The G1 variant was these options: `-XX:+UseG1GC -XX:MaxGCPauseMillis=20
-XX:+UseTransparentHugePages`, with `glibc.malloc.hugetlb=1`.

## 3. Three ways for a backlog to feed itself

Each of these was invisible below saturation, and each made the node slower the further behind it
was. They matter more than any constant cost, because a failover *starts* with a backlog.

**A fair semaphore.** It bounded the queue before the sequencer. Once one executor waited, all did,
and each batch cost one wake-up, in series. The pool counted that wait as work, and shrank its
batches to one. Executors were asleep 96% of the time and the core thread 82% idle, at a few
thousand commits a second. Now executors stop at a gate that opens for all at once.

**A long window.** A lookup probed each generation's hash table, a cache miss each. Normally there
are two or three; with the drain behind there were fifteen or more, and probing took 40% of the
executors' time, which is what kept the drain behind. A 128 KiB Bloom filter now stands before each.

**Starvation taken for disk waits.** The pool wakes more threads when those awake use little CPU,
on the theory that they wait for the disk. On a saturated machine they were waiting for a core. It
now counts run-queue time too, and executors run at a lower priority than the drain, so that a
node finishes work before it takes on more.

A fourth was in consensus: a busy leader measured its own round trips as longer than its
neighbour's, and handed over to it, twice, each time to a cold JIT.

## 4. The leader was short of packets, not bytes

At 60,000/s the leader handled 40,000 packets a second, and its tunnel took 88% of the one core that
it can use. The 288 connections that carry writes each had about 70 messages a second, so there was
nothing for a client to batch: halving the packets would have taken a 20 ms delay.

The followers had idle cores and already had a forwarding path. So when the cluster is busy, clients
now write through their nearest follower, which sends the leader one message a millisecond. That
took excess p99 from 150 to 39 ms in one step, and the leader's connection threads from 140% of a
core to 90%, forwarding included.

It costs a hop inside the region, about 3 ms on these links, which the floor does not allow for. So
it is used only above 25,000 writes a second. Every node works that out from its own log, which
means that a new leader is spared from its first moment.

The leader also sent four copies of each entry. The far region is not on the commit path, and the
way through the middle one is only 2 ms longer, so its copy now goes that way: 1,165 bytes a
transaction became 861.

## The real scenario was harder than the trials

The trials above used 200,000 accounts and lasted 20 s. The first whole `market-close`, on a million
accounts (`a1385fd`), managed 85,750/s with waits of 26 s: after a minute the leader's drain fell
behind and the window filled. Nothing in the profile stood out but memory latency.

| Change | Result at 90,000/s on a million accounts |
| --- | --- |
| None | Not held |
| The heap on huge pages, compact headers | Held for 40 s; excess p99 967 ms |
| Also: the sequencer prefetches, drain slices of 64 MiB instead of 16, executors at niceness 7 instead of 4, entries 2 ms apart, malloc on huge pages (`6314307`) | Held for 120 s; excess p99 92 ms |

The last five went in together, so their shares are unknown. Huge pages did matter after all, once
packets had stopped being the limit and the data no longer fitted the CPU's caches.

## What writing through followers cost

A frozen leader came back as a follower 25 s behind. It was near, and it answered, so clients gave it
a quarter of their writes, and it held each reply until it had applied the entry: 15 s. A follower
that is more than 100,000 versions behind now refuses what would have to wait (`854d76d`). One run
since still had waits of 8 s during such a catch-up, so either the leader's cost of serving it or
something else remains. More generally, each follower's stalls are now some banks' stalls. That is
the first suspect for the `market-close` run whose p99 was 1.3 s while commits never paused.

## What came next

At that point the leader's process took about 4.7 cores at 90,000/s, and its tunnel 1.2.

| Step | Rate | Excess p50 / p99, ms | Leader, µs |
| --- | --- | --- | --- |
| [Followers run the procedures](shipped-runs.md) (`db80feb`); the kernel's defaults from here on | 90,000 | 21 / 52 | 40 |
| [Sorted layers](sorted-layers.md) in place of memtables (`90934e4`), 300,000 accounts | 125,000 | 27 / 131 | 27 |
| The same, a million accounts | 140,000 | Collapsed to about 75,000/s | |
| An entry is packed once (`e8c02e5`), 300,000 accounts | 145,000 | 148,000/s, working off a backlog from the warm-up | 33 |
| [The slowest 1%](slowest-percent.md) (`8f21404`) | 90,000 | 15 / 37 | 33 |
| The same; seeds 803 and 806 | 125,000 | 32 / 99; 28 / 85 | 32; 31 |

**The collapse** was a fifth backlog that fed itself. Followers at the same place in the log share one
message. Once they fell out of step, each got its own, and each of those cost another LZ4 pass on the
leader's one sending thread: 69% of that thread's samples. An entry now packs itself once, on whichever thread
first needs it, and the log stores those same bytes, which also halves it. Packing on the core thread would
have been simpler, but would have added about 1.3 µs to the 5 that bound the whole cluster.

Two guesses made here were wrong. The stalls on one disk were [not simultaneous flushes](disk-stalls.md), and
bare TCP showed [no dips from BBR's probing](slowest-percent.md#congestion-control).

Not built: **rehearsal**. A new leader commits about 5,000 a second for half a second and 80,000 for two more,
which looks like compiling. Followers could feed a sample of their runs to a scratch sequencer. But any branch that
the sample misses throws the compiled code away, so the gain is uncertain.
