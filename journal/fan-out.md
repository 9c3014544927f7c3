# Fan-out, and packing on the wire

**Decided:** entries are packed once, and the region that completes the majority gets two copies.
**Still holds:** those two points. The leader no longer sends three copies, and the transport no longer chooses relays.
**Superseded by:** [routes](routes.md); and [packing](packing.md), on LZ4.

**Problem.** The reference traffic makes 576 B of log for each transaction. Sent to six followers,
that is 310 MB/s at 90,000 a second and 860 MB/s at 250,000. The test machines send about 450 MB/s
in all, at a high cost in CPU, and one TCP stream carries about 40 MB/s at 64 ms.

All candidates, and `FanOutBench`, which times the bulk lane alone, are at commit `bd239e7`.

## Who gets a copy

With the leader in the east, a commit needs both other eastern nodes and one central one.

| Candidate | Copies from the leader |
| --- | --- |
| Direct | 6 |
| One for each region, passed on inside it | 3 |
| **Hedged:** the same, but two to the region that completes the majority | 4 |

Seven processes on one busy 32-core machine (load average 18 to 25), behind the link emulator with
the reference round trips. One entry of 12 KB every millisecond, one run of 5 s for each case. Times
are from an entry's due time until a majority has it in order; the floor is 20 ms.

| Candidate | Streams | 0.01% loss: p50 / p99 / p99.9 ms | 1% loss: p50 / p99 / p99.9 ms |
| --- | --- | --- | --- |
| Direct | 4 | 21.2 / 22.0 / 29.8 | 29.7 / 41.9 / 52.4 |
| One for each region | 4 | 21.5 / 27.0 / 41.4 | 35.5 / 55.4 / 61.4 |
| **Hedged** | **4** | **21.3 / 22.2 / 25.6** | **30.0 / 41.8 / 46.9** |
| Hedged | 1 | 21.3 / 23.2 / 35.7 | 29.6 / 41.5 / 46.1 |

Hedged has the tail of direct for two thirds of the bytes. With one copy to the central region,
every packet lost on that stream delays commits by a round trip: 5 ms more at p99 under the default
loss, and 14 ms more at 1%. Sending each entry twice to each central node was not built, as hedging
is already 22 ms above the floor at 1% loss, against a goal of 40.

A relay needs no health protocol. The consensus core already repeats what a follower lacks, and the
transport takes a repeat as the sign to serve that follower directly for a while. That proved too
slow for the relay in the leader's own region; see [the slowest 1%](slowest-percent.md).

**The number of streams is not settled by this table.** The emulator has no congestion window, so
one stream does as well as four. Four rests on the earlier figure of 40 MB/s for one stream at 64 ms,
against the 73 MB/s needed at 250,000 a second. Separate machines were not available for these runs.
On them, the far region's copy was later moved behind the deciding region, which leaves the leader
three copies to send; see [market close](market-close.md). The number of streams remains unmeasured.

## Packing

LZ4 over the last 80,000 transactions in the log of a `bench steady` run, best of five passes:

| Mean message | Bytes a transaction | Packing, ns a transaction | Unpacking |
| --- | --- | --- | --- |
| 7 KB | 576 to 294 | 756 | 132 |
| 22 KB | 576 to 284 | 764 | 121 |
| 70 KB | 576 to 281 | 851 | 116 |

It halves the bytes even for small messages, so there is no reason to wait for larger ones. It is
done once for all followers, on the lane's thread, and so costs the core thread nothing. Much of the
gain is due to the workload's text being half compressible; a message that does not shrink goes as
it is. The log on disk is not packed.

Together, the leader sends about 1,160 B a transaction instead of 3,460.

## Three copies

Since `c059c68` the two members of the deciding region pass entries on to the regions beyond it, which
no commit waits for. The leader sends three copies: 861 B a transaction, from 1,165. At first a
deciding region with one member also relayed, which fed a whole region through one point; since
`1a405e5` the leader serves the far region itself in that case.

## Threads

The bulk lane began with two threads. After the two changes above it has one, since a second costs
a wake-up for every entry. That was reasoned, not measured: if `peer-bulk` nears a full core on
incompressible traffic, look here first.
