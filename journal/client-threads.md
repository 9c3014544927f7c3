# The client's threads and sockets

**Decided:** a transport runs all of its clients on one thread while that keeps up, and the client drives TLS and HTTP/2 itself.
**Still holds:** yes. In `bench steady` the library takes 22 µs for a write, where it took 42. The median write waits 0.33 ms longer for it. Reads did too, [until a client that reads stopped resting](front-beat.md#the-beat).
**Superseded by:** nothing.

## The problem

[The first attempt](client-cost.md) was judged against stubs, and gained almost nothing with real nodes. The aim is 0.4 times the cost of release 0.2.0.
At 40,000 writes a second, the benchmark's 285 clients send 14,000 messages a second and receive 16,000. They have 180 identities, so their messages cannot be merged.

This is the real driver's profile, by async-profiler with kernel stacks. The figures are µs of the client's threads for a write, with seven nodes on 20 cores.

| Part | Before | After |
| --- | --- | --- |
| The kernel sends, and on loopback also delivers and wakes the node | 9.5 | 3.3 |
| The kernel receives, and sends acknowledgements | 2.0 | 1.8 |
| Polling, sleeping and waking | 5.0 | 2.5 |
| TLS | 4.0 | 2.8 |
| HTTP/2, the pipeline and buffers | About 7 | About 1.2 |
| Heads | 2.5 | 1.6 |
| Protobuf, scheduling, futures and the rest | About 9 | About 7 |
| **All** | **38.9** | **20.0** |

## The design

Each client has an event loop, but no thread. One thread polls all sockets and gives each loop that has work a turn. If the sockets would go unpolled for a millisecond,
another thread joins in, and it leaves when it finds nothing to do. Nothing is moved between threads, so a surge gets all of them at once.

While over 5,000 writes a second each take 10 ms or more, polls are at least 0.15 ms apart. Neither a caller nor the kernel has to wake a thread that rests so. Any other client sends at once.

All sockets of a thread share four buffers, and a message goes from them through the TLS engine to the socket. Netty still supplies that engine, the compression of headers and the timers.

## All of it, on a quiet machine

Both commits had the same nodes and driver, and differed only in the client module: that of `9a3c2791`, and that of `7120041e`. They ran in turn on 32 AMD EPYC cores, with
`bench steady --accounts 50000 --warm-up 22 --seconds 10 --check-rows 5`, on new seeds. No run had a violation, and all compared seven replicas.

| | Before, three runs | After, two runs | After, with another thread joining at 0.4 ms |
| --- | --- | --- | --- |
| The library, µs for a write | 42.0, 42.7, 41.8 | 22.1, 21.6 | 27.5 |
| Of that, on the callers' threads | 5.1, 4.9, 4.9 | 2.0, 1.8 | 2.1 |
| Excess p50, ms | 7.24, 7.05, 7.04 | 7.40, 7.41 | 7.37 |
| Excess p99 | 151, 15.7, 16.7 | 16.4, 21.0 | 17.6 |
| A read's median | 1.24, 1.26, 1.25 | 1.62, 1.58 | 1.57 |

The host withheld 12 s of processor time in the first run, and about 1 s in the others.

Release 0.2.0 ran once, on the 20 cores of the profile. Its client's threads took 49.5 µs by `schedstat`, and its callers about 5 by a profile. Four minutes earlier, the same counter gave this client's threads 22.1 µs, and its callers took 1.6.
That is 0.44 times. One later pair on 32 cores, with `280d6c53`, gave the threads 57.5 and 21.5 µs, or 0.37 times; but the host withheld 59 s from the old release's run, and 4 from the new one's.
**So the cost is about at the aim, and is not shown to be within it.** In that pair a read's median rose from 1.08 to 1.62 ms, and its p99 fell from 7.6 to 6.0.

## Each change by itself

These are single runs on 20 cores of a busy machine, which the nodes nearly filled. Costs there are higher, and the nodes changed between rows too.

| Change | The client's threads, µs | Callers |
| --- | --- | --- |
| Before | 38.9 | 3.1 |
| The pool under Netty's channels, with another thread joining at 0.5 ms (`614efb4f`) | 37.3 | 1.7 |
| Joining at 3 ms, and the newest head held apart (`4ddaf38a`), which a profile gives 1.1 µs | 33.2 | 1.2 |
| TLS and HTTP/2 without Netty's pipeline (`7120041e`), later in a longer run | 22.3 | |
| The same, joining at 1 ms as it now does | 27.2, 26.8 | |
| Nodes that read their clients on a beat, and so need no waking | 22.1 | 1.6 |

In one run the limits were changed every 4.6 s:

| Another thread joins at | Rest, ms | µs | Sleeps a second |
| --- | --- | --- | --- |
| 0.3 ms | 0.15 | 34.4 | 4,300 |
| 1 ms | 0.15 | 27.2, 26.8 | 1,400, 1,200 |
| 3 ms | 0.15; 1 | 22.3; 21.7 | 380 |
| Never | 0.15; 0.5 | 21.3, 21.6; 21.0 | 140 to 220 |

One thread alone was saturated, so calls queued for it. A millisecond bounds that queue, and on the quiet machine it waited no longer than 0.4 ms did.

A last change parses each signed head once for the whole process (`6002aa2b`). The profile gave that parsing 0.6 µs. It was not timed by itself.

## One client

A process with one client gains far less, since it had one thread already. This is `ClientBench 1 1 RATE 6` against stubs, in single runs on busy cores. The figures are µs of the client's thread.

| Writes a second | The client of 0.2.0 | Now |
| --- | --- | --- |
| 7,000, as the largest bank sends | 21.3 | 19.9 |
| 40,000 | 7.2 | 6.0 |
| 600,000 offered | 1.11, at 525,000 | 0.96, at 597,000 |

Its cost goes by turns, of about 45 µs each. Reaching 0.4 times would take about a millisecond between turns, and add as much to each wait. We chose the shorter wait.

In `bench bulk --senders 1 --batches-in-flight 8` on one real node, that node set the limit at 291,000 a second. The client's thread was 57% busy.

Closed loops on one real node were not slower. The client of `9a3c2791` ran three times, between four runs of the new one, while the node warmed up:

| Calls a second | Before | After |
| --- | --- | --- |
| Gets from one thread | 5,200 to 6,000 | 4,900 to 7,300 |
| Gets from 32 | 51,000 to 69,000 | 62,000 to 91,000 |
| Puts from 64 | 30,000 to 45,000 | 31,000 to 45,000 |
| Puts of 16 KB from 32 | 12,000 to 15,900 | 11,000 to 17,000 |
| Scans, MB a second | 610 to 720 | 570 to 680 |

## Wrong guesses

- **That packing alone would halve the cost,** as it had against stubs. With real nodes on the machine, every line took about twice as long, the kernel's too. One thread then could not keep up,
  and a client whose turns fall on several threads has cold caches again. Packing paid only once a message was cheap enough for one thread.
- **That our own HTTP/2 would gain 5%.** A warm profile hides what a hundred objects for each connection cost when they are cold.
- **That the heap's small pages were to blame.** Generational Shenandoah gets huge pages where ZGC got none, so all processes tried it. The run collapsed: after 20 s the nodes' compilers still took 13 to 25 µs a transaction.

## The roofline

The kernel has 31% of what is left, and TLS 14%, which makes 9 µs for this many messages. The rest is flat: no method has over 3%, and the top ones are where an object is first touched, which suggests cache misses.
So the goal of 8 µs needs fewer messages, as a gateway would send.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [client.md](../docs/client.md), "Settings":

- A call leaves at once, unless its threads carry over 5,000 writes a second that each take 10 ms or more. They then gather calls and replies for up to 0.2 ms, which saves processor time.
