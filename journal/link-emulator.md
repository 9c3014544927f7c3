# Emulating regions without root

**Decided:** on one machine, the links between regions are TCP proxies, and a cut is silence.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Every headline figure is a wait beyond the network's floor, and every promise is about what happens
when links fail. Both need three regions on one machine, for a user who is not root. That rules out
`tc netem` and network namespaces, so the links are TCP proxies in user space.

## Choices

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| What is a lost packet? | Its bytes arrive one round trip late, and hold up their connection | Dropping bytes: above TCP nobody sees that. What an application does see is head-of-line blocking, which is what decides the fan-out |
| What is a cut? | Silence. Bytes and closes are held, and arrive after healing | Closing the sockets, which tells both ends at once, so no lease or timeout would ever be tested. Holding also delivers very old messages after a heal, for free |
| When is bandwidth applied? | On delivery, shared among the connections with data waiting | On arrival, which is simpler, but a throttled backlog would keep its far-off due times after healing, and heartbeats would queue behind data. The rollback drill needs the opposite of both |
| How many proxies? | One for each ordered pair of nodes, and for each client region and far node | One for each node, which cannot tell who is dialling, as the bytes are encrypted. Clients in a node's own region connect directly |
| Which process? | The one that starts the cluster | Its own: one more JVM, and a protocol for faults. The price is that a pause of the load driver is a pause of every link, so `demo`, `bench` and `drill` run with the nodes' collector |

None of the alternatives was built. The model is stated in `docs/internals/testing.md`.

## What it costs

A throw-away driver sent stamped messages one way over a 10 ms link and recorded the time beyond
those 10 ms, for 5 s after 5 s of warm-up. Six emulator threads, at `937b941`, on a 32-core VM with a
load average of 9 from other work. "Direct" is the same driver with no proxy. One run each.

| Traffic | Path | Added p50 / p99, ms | Emulator cores |
| --- | --- | --- | --- |
| 90,000 messages/s of 400 B, 150 connections | Direct | 0.04 / 0.25 | |
| | Proxy | 0.29 / 3.6 | 2.3 |
| 394 MB/s in 64 KiB messages, 6 connections | Direct | 0.07 / 0.36 | |
| | Proxy | 0.25 / 2.5 | 0.6 |

The median is what was wanted; the 99th percentile is not under the 1 ms that was aimed for. It was
not measured on a quiet machine. At a load average of 24 the direct path alone had a p99 of 1.2 ms,
and a proxied message needs three thread wake-ups where a direct one needs one, so the scheduler is
the likely cause, but that is a guess. A single-machine excess p99 may therefore hold a few
milliseconds that are the emulator's.

The cost is by the message (25 µs), not by the byte. Waking the loops only every quarter of a
millisecond should roughly halve it, and was left undone: it would save about one core of 32, and it
would hand the nodes their input in tidier batches than a real network does.

## No proxy within a region

A link between two nodes of one region adds nothing, and had a proxy only so that a drill can cut it. `bench` cuts none, so there those nodes now dial each other.
That takes two proxied hops off the path of every eastern write. Its gain was not measured by itself.

Before it, seven nodes at 20,000 writes a second on 16 cores gave these µs a write in the driver, in one run: the client library 51, the emulator 32 and the generator 9.5.
The generator had been charged with the library's 4.2 µs on its threads. A profile found Java code in under a twentieth of the emulator's time, so the rest is the kernel's: two wake-ups, a read and a write for each message.
Only fewer messages or fewer wake-ups can cut that. Neither the loop nor the generator was changed.

## Two punctual threads

At 40,000 writes a second the emulator carries 13,000 messages a second. Its six threads each slept after nearly every message, and Linux lets a timer run 50 µs over.
It now has two threads, which ask for exact timers and for short turns, as the nodes' do. The model of the links is unchanged.

In single runs on 20 busy cores, it took 17.1 and 17.5 µs a transaction before, and 14.8, 16.2 and 16.6 after. On 32 quiet cores it takes 17 to 18, where an earlier run had 23; those were not in turn.
Its threads' wait for a processor fell from 1.7 s a second to 0.65 between two runs with the same nodes. It now [delivers 0.04 ms late](where-a-write-waits.md) at the median.

A third of its time is sleeping and a third is sending, which includes waking the node. One thread would save some of the first third, and make links wait for each other. That was not tried.

The generator still takes 10 µs a write. A quarter is its sleep before each clump, and no other part has more than a sixth, so it was left alone.

## A run's start and end

Ending a run took 8 s, because its seven nodes were killed one after another. Killed together, they take 3.8 to 4.6 s.
Making 180 banks' TLS contexts stretched an empty password 360 times, which took 4 s on ten cores. The launcher now turns that off for `bench` and `drill`.
The time from reading the books until the load starts fell only from 4.5 s to 3.5, since the handshakes had overlapped with it. Starting the nodes still takes 8 s.
