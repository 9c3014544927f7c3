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

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [benchmarks.md](../docs/internals/benchmarks.md), "Scenarios":

| Scenario | What happens | `--rate`, `--seconds` | Adds |
| --- | --- | --- | --- |
| `steady` | One rate | 40,000; 60 | |
| `market-close` | 4/9 of the rate, then all of it at once, while an auditor scans a follower | 90,000; 120 | `before`, `audits`, `audit_keys_per_s` |
| `capacity` | Steps up to the rate, or `--rates A,B,C`, until one has an excess p99 of 100 ms | 250,000; 120 a step | `capacity_per_s`, `steps` |
| `rig` | [Two nodes on cores of their own](../docs/internals/benchmarks.md#the-rig), which predict seven machines | 90,000; 15 | `capacity_per_s`, `steps` |
| `hot-keys` | No hot account; 5%, then 50%, of writes on one; `--contenders` client transactions that retry at once on one key; procedure calls that read, scan, look up an index and rewrite, with the best number in flight (`--calls`, or else the least of 225 to 7,200 that reaches 90% of the highest rate), and then 100 times as many (other nodes need the example jar); four members that poll the leader for a status without rest; a 10,000-leg netting every 5 s; and the first stage again, to show the noise. `--stages` picks some | 40,000; 30 a stage | `best_calls`; `stages`, with `procedures_100x.storm_rate_ratio`, and each with `other_keys_p99_ratio` (of waits), `other_keys_excess_p99_ms` and `wide_netting_wait_max_ms` |
| `overload` | `bank-001` floods `--ordinary-rate` up to the rate, which should be twice the capacity | 500,000; 30 | `others_wait_p99_ms` and `others_excess_p99_ms`, each also before the flood, and the excess 2 s after; `rss_before_mb` |
| `audit` | A quiet half as long, then three auditors on the leader and two followers rescan versions from up to that long ago. A fourth pins one and vanishes | 40,000; 600 | `before`, `wait_p99_ratio`, `excess_p99_ratio`, `rss_ratio`, `audit_keys_per_s` (also `_by_node`; all auditors are in the first region), `audit_failures`, `pins_at_end` (3 once the fourth has run out) |
| `audit --cold` | On the data and nodes of `cold`, a quiet half as long. Then `--auditors` (8) from all regions page through whole account records at pins up to that old, on the leader and two followers. They ask each node for `--audit-mb` (50) a second | 40,000; 600 | As `audit` and `cold`, with `audit_mb_per_s_by_node` and `audit_late_max_ms` (the most that one fell behind its pace) in place of the keys |
| `cold` | `steady` on 8 million accounts, for nodes under a memory limit | 40,000; 60 | `data_mb`, `memory_allowed_mb`, `data_to_memory`, `disk_to_memory` |
| `aging` | `steady` with an archive, and every retention a twelfth of the run; set them so on a running cluster. Balances are checked over the whole run, and payments over 3 s more | 40,000; 3,600 | `turnovers`, and the last third over the middle one: `disk_ratio` (the engine's, less undated request IDs), `rss_ratio`, `open_files_ratio`, `excess_p99_ratio` |
| `lossy` | `steady` with 1% loss between a local cluster's regions | 40,000; 60 | |
| `far` | `steady` with round trips of 80, 90 and 130 ms and 0.02% loss between a local cluster's regions. Then one client puts `--bulk-mb` (1,000) of 1.3 KB values | 40,000; 60 | `bulk_mb_per_s` |
| `contended` | `steady` on the links of `far`, with `--vary`. At least a quarter of the writes rewrite skewed keys, and the largest bank is in the last region. Other nodes need the example jar | 30,000; 60 | `leader_runs_per_revision`, `leader_run_us_per_revision` |
| `surge` | The first region's banks stop for `--stop-seconds` (10), and then send all that is due | 90,000; 30 from their return | `recovery_s` from their return, `others_wait_p99_ms` |
| `failover` | As long a time with no fault, and then `--fault` on a local cluster: `freeze` stops the leader's process, `freeze_region` its whole region, `hand_over` moves the lead to a near follower, and `restart` and `restart_follower` are planned restarts | 40,000; 15 | `before`. Read `commit_gap_ms`, `recovery_s` and `wait_max_ms` |
| `bulk` | Four connections send batches of 8,192 transfers with no messages. Each has two under way, because making one takes the driver longer than a round trip | closed loop; 60 | |
| `kv` | Only read-modify-writes of two incompressible 1.3 KB values | 40,000; 60 | |
| `wide` | Loading, the feed, puts, client transactions, reads in each view and scans, through gRPC, HTTPS and the embedded store, on 100 B and 16 KB values. Then, on a local cluster, a follower's return after a crash, after missed writes, and with an empty disk | closed loop; 90 in all | `operations`, `restart`, `catch_up_SIZE` and `empty_disk`, in place of the common fields |
| `size` | The store alone, in one process, on very many small keys; see its `--help` | | its own fields |
| `age` | The engine alone, on a scaled-down month of payments and undated request IDs; see its `--help`. It times writes, scans of one owner, look-ups and a restart, but no ledger statement, catch-up or archived copy | | Each cost on the first day and the last, and `worst_cost_ratio` |
| `postgres` | A peer | 40,000; 120 a step | `capacity_per_s`, `steps` |

With `--full`, every bank also follows its own [events](../docs/ledger.md#events), and a local cluster has an archive. Each bank must hear exactly the payments, holds and legs that the Committed replies imply, in order. The result adds `events`, `event_delay_p50_ms` and `event_delay_p99_ms`. A delay runs from the first reply that showed the driver that commit, until a bank has the event. So a driver with no bank near the leader understates it by that distance.

`data_to_memory` divides the accounts' details by the nodes' limit, and `disk_to_memory` the store's
compressed files. A run with a ratio under 6 says that it was not cold.

On a local cluster, `audit --cold` needs no such limit for its records. It drops a node's files of large values from the page cache whenever that node has read a sixth of their size, `page_cache_mb`.
`disk_read_mb_per_s_by_node` shows what then came from the disk. Keys and small rows stay cached, so writes are warmer than under a real limit.

The round trips are those in `cluster.json`, without jitter and zero inside a region. The
  leader is the one last seen when the answer arrives.

From [benchmarks.md](../docs/internals/benchmarks.md), "What is checked":

| When | Check |
| --- | --- |
| Each reply | A duplicate gets its original's ID and outcome. Only an account that is kept near zero is ever declined. Every write gets a final answer |
| Each read | The account exists, is not overdrawn, and holds no more than its balance. A committed read says that it is committed |
| Each audit | The books balance, and a pinned version reads the same every time |
| Before and after | Money is conserved, nobody is overdrawn, and positions and held amounts add up |
| After | Every balance, held amount and position has changed by exactly what the Committed replies imply |
| After | The new payment rows and netting legs are exactly those of the Committed replies, with their IDs, amounts and payments' messages. `--check-rows` reads only that percentage of the banks. Retired rows are read from the archive. If its retention has dropped them too, the field `rows_unchecked` says so. One account in sixteen must have the details of its last rewrite |
| After | Played in the order of their IDs, the first million revisions each found every document as those before had left it. With several drivers, only that none found an older one |
| After | Every replica that is up has the same digest of its whole state at one version (`replicas_compared`). `--no-digest` skips this |
