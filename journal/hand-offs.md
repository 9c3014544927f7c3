# Fewer hand-offs on the node that serves a client

**Decided:** executors take writes in batches that can be recalled, the proposer has no thread and no filling timer, small
messages bypass Armeria's streams, and gets that memory can answer run on the event loop.
**Still holds:** yes.
**Superseded by:** [one thread and a beat](front-beat.md), for the event loops and, while there is a beat, for the rest.

## The problem

In release 0.2.0 a follower spent 90 to 100 µs on each write that it served, half on an event loop and half on an executor.
The same run took 15 µs in a tight loop. Every write also waited up to 2 ms for a timer, passed through a `proposer`
thread, and took that proposer's lock, on which up to six executors spun.

## What was built

**A batch that can be recalled.** 0.2.0 gave an executor one write at a time for two good reasons: a run that blocks must hold up
no other write, and only a run shows how much credit a call needs. A batch keeps both.

- The executor gets up to 64 writes under one taking of the lock, and claims each with a compare-and-set just before it runs it.
- After 2 ms anybody who holds the lock can close the batch with one swap. Every run before the last claim is then known to be finished, and is proposed. The unclaimed writes go back to the front of their queues.
- The executor itself ends a batch whose runs have come to 128 KiB, so 500 tiny calls that each write 8 MiB still meet the leader's credit one by one.
- A batch is sized by each identity's last run. While any run waits, or runs often block on the disk, a batch is one write, so the shares of the executors stay exact.

**No thread for the proposer.** A thread that brings writes, answers or the time tries the lock. If the lock is held, the thread leaves its input in a
queue and the holder does one more step, as in flat combining. So neither an event loop nor the core ever waits for an executor that has lost
its processor, and the core can run the timers after its own steps. Event loops are woken after the lock is let go, each once.

**Rest in place of the timer.** The old timer came before the runs, and so delayed the first write too. Now an executor runs what there is, sends
the proposal itself, and sleeps afterwards, and only if that proposal followed closely on others that are still under way. Arrivals do not wake it meanwhile.
A lone client that awaits each answer never meets the rest.

**A direct way for small messages.** A frame that holds whole gRPC messages is parsed in Netty's frame listener. A reply that fits one frame and the
client's window is written as one buffer, and charged to Netty's flow controller by hand. Armeria still opens and ends the call, and takes
every other case, so its limits and back pressure did not have to be written again.

**Gets on the loop.** A read rule is an application's code, which must not run on an event loop. But an `OwnerRule` says without being called that an
owner may read its keys. A get of such keys is tried on a snapshot that throws where it would read the disk. Anything in doubt, every refusal
of a right included, goes to a reader thread as before. Under the reference traffic on 20,000 accounts, nine in ten of the readers' wake-ups went.

## Each change by itself

All runs: three nodes and the driver on eight cores of a shared virtual machine (AMD EPYC), `bench steady` at 10,000 a second with 96% of the
writes on one node. That is what the busiest of seven nodes serves at 40,000. Figures are µs of processor time for each write, from `schedstat`.

The machine's speed drifted by a third within a minute. So a throwaway build went round five variants, half a second each, for 45 s within one run on a follower. Each cell has that
run's three thirds.

| Variant | Event loops | Executors | Readers | Link to the leader | Sum of the means |
| --- | --- | --- | --- | --- | --- |
| All changes, with a rest of 0.25 ms | 32.2, 36.9, 42.0 | 33.6, 39.8, 44.0 | 0.6, 0.4, 0.4 | 11.6, 13.8, 15.3 | 90.2 |
| Every message through Armeria | 36.7, 44.8, 46.1 | 33.9, 40.0, 42.5 | 0.5, 0.4, 0.3 | 11.5, 14.0, 14.4 | 95.0 |
| Every get on a reader | 31.3, 40.8, 41.4 | 31.3, 40.9, 42.5 | 3.3, 4.2, 4.2 | 11.0, 14.1, 14.3 | 93.1 |
| No rest | 33.8, 40.6, 44.2 | 33.0, 41.4, 44.6 | 0.4, 0.5, 0.4 | 12.7, 15.1, 16.0 | 94.2 |
| A rest of 0.5 ms | 31.6, 37.2, 42.3 | 29.9, 35.2, 41.4 | 0.6, 0.4, 0.5 | 10.4, 12.3, 14.4 | 85.4 |

The batches and the removal of the timer were not timed by themselves.

The two rests were also compared on seven nodes and the driver on 32 cores, at 40,000 a second on 30,000 accounts, for 8 s after 22 s of warm-up, at `99d6f1d5`. In four of six runs the host
withheld a third to over half of the time: two timed out, and two collapsed to median waits of 9 and 23 s. This is the one quiet pair.

| Rest | Excess p50, p99, ms | From arrival until the proposal leaves: p50, p99, ms | Busiest follower, µs | Its loops | Its executors | Its compiler |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 ms | 8.0, 27 | 0.29, 2.0 | 60.2 | 16.7 | 13.5 | 6.3 |
| 0.5 ms | 7.9, 24 | 0.32, 2.7 | 52.7 | 13.4 | 10.6 | 6.4 |

Most of the difference in processor time is probably the seeds' spread of banks, since the loops do not depend on the rest.

**The aim of halving the follower's time was missed.** The stage took 1 to 2 ms in 0.2.0 and now takes 0.3, but the loops and executors together cost about as much as they did.
The likely reason is that the old timers let one wake-up serve 2 ms of traffic, and that more frequent wake-ups use up what the other changes save.

## The roofline, and what limits it now

The reference traffic has three writes to a message, and one read for ten writes. So a write costs about 0.4 of a `recv`, a `send` and a wake-up of its
loop. With one event loop and the direct way, the loop's 35 µs were:

| Kernel | Netty | TLS and the JVM's stubs | Tidemark | protobuf | The JDK | Armeria |
| --- | --- | --- | --- | --- | --- | --- |
| 44% | 20% | 18% | 10% | 5% | 2% | 1% |

The kernel and TLS are a floor of about 18 µs on this machine, whatever the protocol. On loopback, a `send` also pays for waking its receiver.

The rest is the cost of being cold, not of instructions. In `bench bulk`, at 324,000 a second, the same code took 1.4 µs on the loops and 7.8 on the executors,
of which the proposer was 11%. The last row above saves 630 wake-ups a second and 3.6 µs a write, so **one wake-up of an executor costs about 57 µs,** of which
the kernel is only a fifth or so. A node therefore gets cheaper for each write as its load rises.

## Tried, or weighed, and not kept

- **One event loop in place of three** took 35 µs against 43, with 2,450 wake-ups a second against 4,700 (single runs). It is the largest gain that is left. But a connection
  is bound to its loop when it is accepted, before anything is known of its load, and Armeria cannot move it. Fewer loops would lower the capacity for HTTPS and unary calls.
- **A rest of 0.5 ms** (`Proposer.SPACING_NANOS`) saves 5 µs a write, and costs no wait that shows. But with it `WritePathTest.aBacklogWaitsInOrderRunsOnceAndLeavesNoSlowdownBehind` counted 17,000 runs for 10,000 writes. That was not traced. With the shorter rest, and with the old proposer too, its scenario repeats runs on two of ten seeds.
- **A beat for the loops,** like the executors' rest. By arithmetic it saves nothing: each of four loops sees about one event in 0.5 ms, so the timer's own wake-ups replace those that it spares.
- **Encoding replies by hand from ranges of IDs.** All of protobuf is 5% of a loop, and most of that is parsing. Replies still are generated messages, which HTTPS and unary calls share.

## Wrong guesses

- **"Armeria's streams are a third of a message."** Stack traces showed its frames above a quarter of the samples, but those include the system calls beneath them. Bypassing it saved 13% of the loops' time.
- **"The simulator runs the batches, since it runs the proposer."** Its host said that runs always block, so every batch was one write. That showed only when the test of a recall passed with the recall taken out.
  Its executors now take batches, and `recalled-write-runs-twice` is planted there.
- **"A wake-up costs 12 µs."** That is the kernel's part. The caches that the thread finds empty cost several times more.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [architecture.md](../docs/internals/architecture.md), "Threads":

| Thread | Does | Waits for disk |
| --- | --- | --- |
| `core` | Owns `Replica`: consensus, the sequencer, the log's tail and the window's writing side. It also reads the write path's connections to other nodes | Never |
| `core-relief` | Takes `Replica` over from `core`, which then only reads the connections. That begins when a follower's `core` is 60% busy, or a leader's is 92% busy although `peer-packer` helps | Never |
| `front` | Own the connections to clients. While writes stream in, they keep a [beat](../docs/limits.md#sharing-a-node), and the first runs all the event loops for as long as it keeps up | Never |
| `peer-setup`, `peer-calls`, `peer-packer` | Connect to other nodes; carry checkpoints and forwarded requests; compress entries of 48 transactions or more, compress and expand large messages, and smaller ones once the leader's `core` is 92% busy | Never |
| `executor`, `rerun` | Run procedures on snapshots | Yes |
| `read-ahead` | Fetch up to 4 MiB that the later calls of a long rerun are expected to read | Yes |
| `reader`, `auditor` | Serve short and long reads | Yes |
| `feed`, `feed-reader`, `archive-reader` | Serve live feeds; feeds that are behind; the reads that need the archive | Yes |
| `log-writer`, `log-filler`, `log-reader` | Sync the log; fill its next segment in advance; read old entries for lagging followers | Yes |
| `drain`, `flush` | Write to the engine. `drain-record` appends to the record under a backlog, `flush-record` syncs it, and `flush-helper` writes the request IDs. RocksDB compacts on threads of its own | Yes |
| `answerer` | Does the `Proposer`'s work in place of `core`, on a leader that serves many clients | Never |
| `rehearsal` | Sequences a sample of a follower's runs, and some rare kinds of write, into a scratch store, so that the leader's code is compiled | Yes |

Each chore, such as `archive`, `transfer`, `scrub`, `logbook`, `pending`, `vitals` or `sealer`, has a thread of that name. Each application with sweeps has a `sweeper`.
Apart from its procedures, a jar's code runs on `application` threads, while the thread that asked waits in a `Guard` for [a limited time](../docs/limits.md#applications).
Readers, spare executors, compactions and the optimising compiler run at a lower priority (nice 7) and auditors lower still (14), so a node short
of CPU settles payments first. A node that takes 30% of the cores that it may use also raises `core`, the packer and the log's writer to nice -10. While cores are left and the drain keeps up, it then
keeps its background threads in the idle scheduling class. Both need `LimitNICE=-10`, which the unit file sets.

The `Proposer` has no thread. Whoever brings it something does its work under one lock, and `core` runs its timers.
Only executors wait for that lock, once for each batch. Any other thread that finds it held leaves its input for the holder.
