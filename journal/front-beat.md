# One thread and a beat for the client port

**Decided:** while writes stream in, one thread runs all of the client port's event loops and reads their sockets about once a millisecond. Remembered keys and `APPEND` tables get Bloom filters.
**Still holds:** yes, but for the length of the beat.
**Superseded by:** [beats that follow the load](stretched-beats.md), in part.

## The problem

After [fewer hand-offs](hand-offs.md), a follower still spent 84 to 116 µs on each write that it served, about half on its event loops and half on its executors. A profile of a running node, with the kernel, showed these:

| Threads | Share | Went to |
| --- | --- | --- |
| Event loops | 14% | Sleeping and waking, 4,600 times a second |
| | 5% | A flush through the TLS engine after every read, with nothing to send |
| Executors | 24% | Compressing and sending 1,600 small proposals a second |
| | 15% | Asking RocksDB for remembered keys that are not there. Every hold, capture and release does that |

The rest was flat, and its leaves were first touches of memory. One look-up in a `ConcurrentHashMap` came to 0.7 µs. So a wake-up costs far more than its system call: about 45 µs, by the first table below.

## Method

The machine was a shared AMD EPYC virtual machine, whose speed drifts. So throwaway builds changed variant every second within one run, and `schedstat` was read each second.
Compare figures only within a table. Each table is one run, and threads that a variant does not touch moved by up to 6%.

*Three nodes* means `bench steady` at 20,000 a second on ten cores, with 30,000 accounts. Two followers served 12,500 and 7,000 writes a second, and the figures are µs for each write that a node served.

## The beat

| Three nodes: the event loops | At 12,500 | At 7,000 | Wake-ups a second |
| --- | --- | --- | --- |
| Three threads, woken by each message | 45.3 | 59.4 | 4,765 |
| Three threads, each on a beat of 1 ms | 42.9 | 62.0 | 3,088 |
| One thread, 0.5 ms | 36.0 | 49.8 | 1,571 |
| **One thread, 1 ms** | **31.9** | **45.4** | 1,049 |
| One thread, 2 ms | 28.7 | 39.0 | 769 |

A beat alone gains nothing. It takes one thread too. But one loop would cap HTTPS, and Armeria cannot move a connection to another loop when the load rises.
So the connections stay, and the loops move. Netty asks only `inEventLoop()`, which a loop may answer for a thread that has borrowed it.

- The beat needs two writes in each period, and writes must be half of all requests. A lone client never meets it.
- A period is at most a twentieth of the quickest recent commit. A cluster in one building has none.
- A thread that has rested for under a tenth of 50 ms gives the loops back.
- The executors skip their own rest, or the two waits would add up.
- Replies wake the thread at once, and it then reads too. So it falls in step with the leader's watermarks, and its timer seldom rings.

Seven nodes and the driver ran at 40,000 a second on 20 cores, which only just hold them. These are µs for each transaction of the cluster, on the two busiest followers:

| Variant | Event loops | Executors | The whole driver | Excess p50, ms |
| --- | --- | --- | --- | --- |
| No beat | 10.0, 9.9 | 7.0, 7.6 | 54.4 | 7.7 |
| A wake-up reads only late in the period | 8.1, 8.0 | 6.8, 7.2 | 51.5 | 6.7 |
| **Nearly every wake-up reads** | 7.8, 7.5 | 6.7, 7.0 | 50.5 | 6.7 |

In an earlier run of that kind, no beat had a median of 6.5 ms, the second row 6.8, a beat of 0.5 ms 6.7, and reading at every wake-up 6.5. So on busy cores the beat's wait does not show.

**What it costs.** A request waits in its socket for half a period on average. With idle cores that is half a millisecond more for a write.
Reads on such a node wait too: their median went from 0.7 to 1.4 ms in separate runs on three nodes. Nothing tells a read from a write before the socket is read.
Connections that never write could wake the thread through a second `epoll` set. That was not built.

**Reads were given that time back later.** While reads arrive, the thread also looks at its sockets between beats, and a client that has sent a read does not rest. Seven nodes on 20 cores, at 40,000 a second:

| Variant | A read's median, ms | A write's excess, ms |
| --- | --- | --- |
| The beat alone | 1.89 | 7.4 |
| One look between beats, and no rest in the client | 1.42 | 6.8 |
| **As built** | **1.05** | **6.6** |
| That, with a proposal at every look | 1.29 | 7.9 |

In a run at 36,000, two more looks took the thread from 34.5% of a core to 38.9%. A second thread in the client, in place of its rest, gained as much and cost it 30% more time.

## The smaller changes

| Three nodes | Event loops at 7,000 | Executors at 7,000 |
| --- | --- | --- |
| Without either change | 45.7 | 43.7 |
| Empty flushes dropped (event loops), and the filter of remembered keys (executors) | 43.9 | 36.9 |

The first filter was one Bloom filter, like that of undated request IDs. It would have filled with expired keys until the next restart, and so have helped only young stores and benchmarks.
Now each generation has its own. It still fades if one generation has more than about two keys for each of its bytes.

## An application in a jar

Release 0.2.0 and the build with these changes ran `bench steady --application example` in turn, at 40,000 a second on seven nodes, for 10 s after 28 s of warm-up. Both had the new driver.
The 32-core machine ran nothing else, but its host withheld 2 to 4 cores.

| Three runs | 0.2.0 | With the beat |
| --- | --- | --- |
| The busiest follower, µs for each transaction | 72, 73, 70 | 54, 60, 63 |
| Its executors | 21.8, 20.3, 19.1 | 13.6, 15.9, 17.2 |
| Its event loops | 12.0, 15.8, 14.1 | 9.5, 10.0, 11.3 |
| The leader | 53, 54, 52 | 48, 52, 53 |
| Excess p50, ms | 185, 20, 14 | 10, 17, 19 |
| Reads' p50, ms | 20.9, 2.9, 2.6 | 2.2, 2.8, 3.1 |

**That misses the aim of 0.7 times.** The example puts its payments into an `APPEND` table, half of them under random keys, and each of those asked RocksDB for the row that it might replace.
So such tables then got a Bloom filter too. On three nodes it took the executors from 41.1 to 30.7 µs for each write served, and from 51.2 to 39.9 on the quieter follower. The table above was not run again.

An `APPEND` table only grows, so this gain fades, at about 100 million rows for 4 GiB of memory. A `RECORD` table needs no look-up at any size.

## What failed

| Idea | Result |
| --- | --- |
| Finding a write's meters on arrival, while its objects are warm | 23.6 µs against 23.8. Whoever touches the object next pays for the miss |
| Prefetching a batch's arguments before its runs | 20.6 µs against 19.6 |
| Prefetching further ahead of each allocation | 10.1 µs against 10.3 for a run in `ExecutorBench` |
| Skipping the look-up of 0.1.0's request IDs where the engine has none | Not timed; it is 3% of the executors. The window can hold such IDs after that release's log is replayed, so a resend could have run twice |

## The roofline, and what limits it now

At 12,500 writes a second a follower now takes 44 µs for each. That includes other work of the same time, on huge pages and on compressing proposals.
Comparing the two followers puts about 14 µs of each thread's cost on the write, and over 100 µs on each wake-up. So only a longer beat would save much more, and users would wait for it.
The kernel and TLS are about half of the event loops' time. The banks' 3 writes to a message set that floor.

Load makes a node cheaper. With three nodes on 20 cores, one follower served 75,000 writes a second, as it would in a cluster of seven at 300,000.
It took 9.6 µs on the event loops and 13.8 on the executors, mostly still on the beat. No lock or single thread limited it.
On an 8-core machine at 220,000 a second, these threads were 39% of a follower that had run out of cores. Their largest lines were reading counters (17% of the executors) and compressing proposals (16%).

## The other interfaces, beside 0.2.0

A lone node of each release took 16 callers in turn, a second at a time, on ten cores. These are thousands of calls a second in the last three of nine rounds:

| Call | 0.2.0 | Now |
| --- | --- | --- |
| HTTPS put | 15.1, 15.7, 14.0 | 16.7, 16.3, 12.9 |
| Unary gRPC put | 14.0, 12.4, 12.2 | 15.8, 14.1, 11.8 |
| HTTPS get | 54, 42, 38 | 68, 60, 52 |
| Unary gRPC get | 36, 30, 33 | 45, 38, 39 |

One short `bench wide` of each, on three nodes, had 59 of its 64 rates within 5% of 0.2.0's or above them. The others were short scans of small values, through gRPC (0.72 times) and embedded (0.56), and embedded loads, puts and long scans of those (0.81 to 0.87).
Each of its cells lasts under a second, and so mostly times the compiler. Run for nine seconds side by side, embedded puts and short scans cost the same in both releases.
After millions of puts, a short scan took 46 µs against 39, the difference being in RocksDB's seeks. That was not traced. Nor was a follower's return after 200,000 missed writes, which took 4.7 s against 3.0.

## Wrong guesses

- **"A beat for the loops saves nothing"** and **"Armeria cannot move a connection, so one loop is out of reach."** Each was true by itself.
- **"G1 takes a third off the executors."** In that run the busier node had probably become the leader. The other follower gained a tenth.
- **"The first loop always gets another turn before it stops."** It may not, and the loops that it had borrowed then never stopped. `LoopsTest` found that.
