# The figures of release 0.2.0

This is what the manual gave for that release. All figures are of its earlier builds.

## Machines and method

Seven virtual machines (8 AMD EPYC cores, 32 GiB) hold the replicas, and one more in each region runs a driver.
Round trips of 20, 48 and 64 ms, 1 ms of jitter and 0.01% loss are injected, at an MTU of 8,500 and with BBR as the system's default.
Tidemark has its defaults, but for `--memory 8GiB`, disk budgets that fit the machines, and no start caches. There is no archive.

The machines' traffic passes through a tunnel on their own cores, which adds several milliseconds inside a region, and their
hosts withhold up to half of their time. So each run was made in turn with one of release 0.1.0, under the same driver and seed.
The build was `9f53f23e`, from before this release's correctness fixes.

These are short runs on small data: 15 to 25 s, on 100,000 to 300,000 accounts. They check every balance and 1% of the
banks' payment rows, and `market-close` also compares the replicas. None found a violation. The driver's own lateness was under 4 ms at p99,
but for 10 ms in one run at 120,000 and 24 ms in `bulk`.

## Figures

| `bench` | Figure | `9f53f23e` | 0.1.0 |
| --- | --- | --- | --- |
| `market-close`, 90,000 a second; the median of three runs, and the worst | Excess p50, ms | 25; 32 | 29; 42 |
| | Excess p99, ms | 65; 91 | 69; 106 |
| | Excess p99 before the close, at 40,000 | 42; 79 | 34; 70 |
| | Bytes that leave the leader, for a transaction | 240; 240 | 1,246; 1,249 |
| | The leader's processor time, µs | 27; 34 | 33; 33 |
| | A follower's | 38; 38 | 36; 37 |
| `steady` at 90,000, the leader frozen for 10 s; one run | Gap in commits, ms | 279 | 322 |
| | Longest wait, s | 4.4 | 17.9 |
| | Until the backlog is gone, s | 8.6 | Over 20 |
| `steady` at 120,000; one run | Excess p50 and p99, ms | 45 and 221 | 29 and 138 |
| `bulk`; one run | Transfers a second | 240,000 | 219,000 |
| `kv`, offered 30,000; one run | Commits a second | 20,000 | |

The gap is the time in which no bank *learned* of a commit. No successor can be elected for [410 ms](../docs/internals/consensus.md#leases), and other builds' gaps were up to 650 ms.

### On one machine

Commit `7b7273e`, which has most of this release's fixes, ran in turn with 0.1.0 on one otherwise idle machine (32 AMD EPYC cores), three times each, on new seeds.
The command was `bench market-close --rate 40000 --seconds 20 --warm-up 15 --accounts 200000 --connections 400`: seven nodes, emulated regions, no start caches.
Each release ran its own driver. Every run held the rate, compared all replicas and found no violation.

| The median, and the worst | `7b7273e` | 0.1.0 |
| --- | --- | --- |
| Excess p50, ms | 9.9; 10.4 | 10.9; 12.5 |
| Excess p99, ms | 17; 22 | 891; 1,270 |
| The leader's processor time for a transaction, µs | 42; 44 | 57; 61 |
| A follower's | 48; 49 | 61; 62 |

The later commit `3093f77` gave an excess p99 of 19; 20 ms in the same way, and 44; 1,633 ms on a host that withheld much of its time, where 0.1.0 gave 2,216; 2,634.

## Beside Aeron Cluster

[The peer](../docs/internals/testing.md#the-peers) ran on the seven machines and their links, with syncing on and paced as its README advises, for one run.
It keeps all state in memory, and has no TLS and no reads.

| Rate | Its excess p50 and p99, ms | The median run of `9f53f23e` |
| --- | --- | --- |
| 40,000 | 7 to 9 and 16 to 21, by region | 18 and 42 |
| 90,000 | 26 to 29 and about 2,900, with a stall of 0.8 s | 25 and 65 |

So Aeron is twice as quick at the lower rate. These are unchecked figures, as its final check was not read. Its stall may be the first touch of memory, which this run did not do in advance.
Unpaced and overloaded, it committed up to 136,000 a second.

## Known weak points

The repository's journal has these runs, most of which were made once, on earlier builds of this release.

- **The followers beside the largest region's banks limit the rate.** At 90,000 a second they have little to spare on these machines. So
  heavier traffic does not hold that rate, and a lost leader, a restart or a surge makes writes wait for seconds.
- **Rewriting large values** is limited by the storage engine, as `kv` shows.
- **A storm of contending procedures** keeps its own rate, but makes other banks' p99 wait a quarter longer.
- **A leader that answers but cannot commit** [keeps the lead](../docs/internals/consensus.md#who-leads) for 2 s if its disk has stalled, and otherwise for 10 s, or 20 s if it commits a trickle. The gap above is for one that falls silent.
- **On long links** the excess p99 at 40,000 a second was 63 to 158 ms.

## Not measured for this release

Data many times larger than memory, long audits, the client interfaces and PostgreSQL were last measured for release 0.1.0;
the repository's `journal/figures-of-the-first-release.md` has those runs. At an MTU of 1,500, which has not been tried since, that release held 40,000 a second.
Its rollbacks of 60,000 versions took 3 to 26 ms, which leaves out up to 200 ms for the replies; with the old leader dead, a client had a right
answer 3.9 s after the network healed.
