# Packing with Zstandard

**Decided:** entries and proposals are packed with Zstandard at level 1. The leader still sends one copy.
**Still holds:** yes.
**Superseded by:** nothing.

## Candidates

859 entries from the log of a `bench steady` run, of 160 transactions and 475 bytes a transaction on average. Processor time
of one thread, the best of four passes, on a busy machine.

| | Bytes a transaction | Packing, ns | Unpacking, ns |
| --- | --- | --- | --- |
| LZ4 | 271 | 890 | 196 |
| Zstandard, level -1 | 249 | 1,302 | 370 |
| Level 1 | 225 | 1,432 | 565 |
| **Level 1, matches of 4 bytes or more, a table of 4,096** | **222** | **1,119** | **457** |
| Level 3 | 218 | 1,748 | 459 |

LZ4 finds repeats, but leaves the rest at eight bits a byte. Most of the rest is text and digits, which an entropy code shortens.
That costs a replica a quarter of a microsecond, of about 35 for a transaction, and saves 18% of the bytes of six copies and seven logs.

On seven machines the leader then sent 244 to 263 bytes a transaction, against 293 to 323.

The first try dropped LZ4 altogether, in the belief that the logs of release 0.1.0 were not packed. They are, and their tail
was then taken for a torn write. `FrozenFormatsIT` caught that. The sign of the length now tells the two apart.

## Why the leader still sends one copy

The hop through a hub could be saved by a second copy, straight to the region that completes the majority. Two copies of 222 bytes,
and the answers to proposals, come to about 470 bytes a transaction, and the aim was 450 at most. The batch's own format has little left to give: about half of
what remains is the banks' messages, and much of the rest is request IDs, their fingerprints and balances.

Nor was the hop found again at peak. On seven machines at 90,000 a second the median excess was 32.1 ms with hubs, and 32.7 with
`-Dtidemark.hubs=false` and Reno on every link, in one run each. On long links at 40,000 a second an entry committed about 0.7 ms sooner without hubs, and the leader sent 723 bytes
a transaction in place of 244. The switch stays, for regions with a long hop inside. At 90,000, each machine's tunnel was 55 to 70% busy on its one thread, and a plain read inside a
region took 6 to 7 ms at the median. So the median there is mostly queues in front of that thread, and three copies lengthen the leader's as much as they shorten the way.
