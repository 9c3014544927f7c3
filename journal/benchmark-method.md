# How the benchmark measures and checks

**Decided:** the load is open loop, and every run checks each balance against what its replies imply.
**Still holds:** yes.
**Superseded by:** [varied traffic](varied-traffic.md), which adds the check of payment rows.

`docs/internals/benchmarks.md` is the manual. This is why it works as it does. The figures are single runs on one
32-core VM that was busy with builds, so they show faults of the method, not the speed of the store.

## Exactly once, without a table of accounts

Each balance must equal what the Committed replies imply, on a cluster that holds earlier runs, from
several driver machines, and at 300 million accounts.

| Option | Memory at 300 million accounts | Why not, or why |
| --- | --- | --- |
| Total money only | None | A payment made twice conserves money |
| A counter for each account | 4.8 GB for each thread or a shared atomic array | Has to be shipped between drivers |
| **1,024 buckets of a plain and a weighted sum** | 32 KB | Linear, so threads and drivers add up, and so do "before" and "implied" |

Only the last was built. One wrong account in a bucket is named by finding the weight that explains both
sums. `DriveTest` plants a lost credit, a duplicate that runs again and an overdraft, and `BenchIT` slips a
payment past the driver on a real cluster; each is caught. Rewrites of details move no money, so for them
only the duplicate's ID and the replicas' digests are checked.

Declines come from one account of each bank that hovers at zero. Asking for an absurd amount would give the
same 1%, but would never race two payments for the last of a balance.

## Where a bank is

The floor depends on the bank's region. A single driver on real links could claim banks in all three while
sending from one, and would then take up to 64 ms of floor off waits that never paid it. So banks exist only
in regions that have a driver, unless the link emulator carries them.

Drivers meet through the store, so a run needs no second channel. They exchange whole histograms, because
percentiles cannot be merged, and one bit for each millisecond with a commit, so that the gap is that of all
banks together.

## Where the traffic departs from its description

- A clump comes from one bank, so the bank is drawn first and then an account within it. The result is
  Zipf 0.8 except for the first few dozen ranks, which are shared among the large banks: the busiest account
  is less busy than the 1.15% of a single ranking. The 8 hot accounts come on top. The peer gets the same.
- "2,000 connections" is taken as those to all nodes, which leaves 288 carrying writes to the leader.
  `--connections-to-leader` gives the harder reading.
- The payer's bank captures its own holds, so that no driver needs another's replies.

## The driver's own cost

Against a target that answers at once, generating, encoding and tallying cost 9 µs a write at 125,000/s,
with a lateness p99 of 0.9 to 1.9 ms (f0ab99e). The client and the link emulator cost several times that:
in a profile at 30,000/s the driver's time was 51% client threads, 25% emulator and 13% load threads.

The first run at 40,000/s (9ae95fb) had a lateness p99 of 9.3 s. The cluster was not keeping up, the backlog
grew the driver's heap, and ZGC commits new memory with `fallocate` in whichever thread allocates. That was
39% of the load threads' time in the profile, on a VM where first touching a page is slow. At 30,000/s,
lateness p99 was 2,056 ms as it was and 85 ms with `-Xms4g -XX:+AlwaysPreTouch`, although the second run had
the larger backlog and the busier machine. The wrong guess was that a concurrent collector alone keeps a
driver from pausing. Lateness is part of every wait, so such a stall makes a result worse, never better.

`bulk` first kept one batch in flight on each connection. Making 8,192 transfers took the driver up to 51 ms
(lateness p99, ccdb3f8), during which nothing else was under way, so the driver bounded the result. It now
keeps two. `wide` first called from the first region, and on three nodes, where the leader is central, every
figure was the 20 ms link; it now calls from beside the leader.

## The peer

PostgreSQL shares the generator, the clock, the tallies and the check of balances; only the `Target` differs.
The asynchronous mode polls `pg_stat_replication` each millisecond, which adds up to that much to its waits.
Each transfer is a transaction of its own, and locks its two rows in key order, so nothing deadlocks or is
retried. conda-forge's build only runs from the path that it was installed to.
