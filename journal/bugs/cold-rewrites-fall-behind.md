# With rewrites of data larger than memory, the backlog grew from the start

Kind: crash or hang. State: not seen again.

**Found by** a model that benchmarked release 0.1.0 on nodes of 2 GiB.

**How it showed.** Under `bench cold --rewrites 12 --skew 0.9`, waits passed 13 s within 40 s.

**Cause.** Never established. The write path has been rebuilt since, and [held that load](../cold-data.md#rewrites-of-cold-data) on seven machines.

**What I ran.** The same traffic once, on three nodes of one busy machine: 2,000 writes a second for 20 minutes, 300,000 accounts, and 64 MiB for each engine. The page cache was not limited. Instead a preloaded library
made every read of an engine's file take 1 ms more. The rate held, with one leader. Of the p99 waits of each 5 s, the median was 90 ms and the worst 643. I stopped the final comparison of the replicas, which was
still reading after 20 minutes, so the run gave no verdict on its answers. That is a twentieth of the original rate.

**Fix.** None.

**Test.** None shows it. `PriorsTest` guards one suspect.
