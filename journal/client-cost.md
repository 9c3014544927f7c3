# What a write costs the Java client

**Decided:** a call or reply touches only its own link, the timer moves instead of ringing, and gRPC runs directly on Netty's HTTP/2.
**Still holds:** the first two do. Against stubs the client's threads take 0.6 to 0.8 times what they did. The aim was 0.4, and was missed.
**Superseded by:** [the client's threads and sockets](client-threads.md), which built three of the ideas that this page left.

## The problem

In `bench steady` the client's threads took 42 to 57 µs for each write, more than any replica. The benchmark has 285 clients on six threads,
each with a session to seven nodes, and writes come in clumps of three. So nearly every clump is a message of its own, and so is its reply.

`ClientBench` has that shape against stubs that answer after 20 ms and send heads as a node does. Its first profile, by async-profiler on busy cores:

| Part | Share |
| --- | --- |
| The kernel: sending, receiving, sleeping and waking | 32% |
| Heads. A signed one comes ten times a second, and patterns went over all of its 1,100 bytes | 14% |
| TLS | 13% |
| gRPC's channel, queues and framers | About 11% |
| The scheduler's walks over all links, and the timer's steps | About 9% |
| HTTP/2, protobuf, futures and the rest | About 21% |

## Each change by itself

`ClientBench 285 6 40000 7`, on eight cores of an otherwise idle virtual machine with 32 (AMD EPYC), four variants side by side. The figures are µs of the client's threads for a write, in three runs.
The last row ran in turn with the others, beside lighter neighbours, so its gain may be overstated. A single pair of the first and last rows, on another machine, gave 44.0 and 34.2.

| Change | Runs | Gain at the median |
| --- | --- | --- |
| Before, at `d965e596` | 57.0, 54.5, 51.6 | |
| Heads are read without patterns, and a link remembers its epoch | 54.0, 51.7, 43.4 | 2.8 |
| All links are reviewed only when one has changed | 48.4, 47.5, 42.3 | 4.2 |
| The timer moves when an answer comes | 40.2, 42.8, 35.0 | 7.3 |
| `DirectChannel` in place of a managed channel | 35.5, 34.4, 30.7 | 5.8 |

The mean wait stayed between 20.8 and 21.1 ms throughout. The calling thread takes another 6 to 7 µs, with the benchmark's own sleeping.

A last change writes a small message as one buffer, where Netty had passed its header and data apart; the profile gave that about 7%. It was timed only on busy cores, with `100 2 20000 5`:
24.0, 34.2 and 32.9 µs before, and 22.8, 23.3 and 23.3 after. Most of that difference is noise, since the caller's time differed as much. The first pair suggests 5%.

The timer had been left alone when it was early, as that looked cheaper than moving it. It then rang about once for each clump, and woke the thread for nothing.

`DirectChannel` keeps gRPC's `Channel` interface, so feeds and backups share the session's connection as before, and with it the check of the node's certificate. Netty keeps HTTP/2 and its flow control.
What the managed channel gave unasked had to be kept by hand: look-ups off the loop, trying each address of a host, the JVM's proxy, the check of the host's name, and handshakes off the loop. The last was at first forgotten.

## What it did not gain

- **One busy client** at 100,000 a second took 7.2, 6.2 and 6.2 µs before, and 6.6, 6.1 and 5.6 after. A loop that has time to spare sends smaller messages, and so uses up most of a saving.
- **With real nodes** at 40,000 a second, release 0.2.0 took 50 µs, and this code 46 in two runs. That release had no heads to read. Its nodes also gathered writes for 2 ms, and so probably answered
  in fewer and denser bursts; the messages were not counted. The host withheld much time in all three runs.

## The roofline

In the last profile the kernel has 52% of the time: 24 for sleeping and waking, 23 for sending, of which half is waking the receiver on loopback, and 5 for receiving. That alone is 0.4 times the old cost on the same machine.
TLS has about 13%, Netty's pipeline and HTTP/2 about 15%, and this module with protobuf under 20%. All of them run on caches that went cold during the sleep.

So the cost goes by wake-ups, of which a clump needs two. The same load on **one thread in place of six** took 20.5, 19.6 and 18.8 µs, for a mean wait 0.1 to 0.25 ms longer.
A program with many clients should therefore share a `Transport` with few threads. The benchmark keeps its six, so that its figures stay comparable.

## Not built

| Idea | Why not |
| --- | --- |
| Wait 0.1 to 1 ms, so that events share a wake-up | It adds to every wait |
| Send from the caller's thread | It saves one wake-up, but each write of a clump would then be a message, and the scheduler would need a lock |
| Move clients between threads, so that as few as possible are in use | Only a process with many clients gains, and a surge would meet too few threads |
| Our own flow control on Netty's frame codec | About 5%, for a second implementation of HTTP/2's hardest part |
| Read a head only when it is asked for | About 4%, and a damaged head would be kept before it was noticed |
