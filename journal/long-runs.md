# Long runs: a step must outlast the system's slowest chore

**Decided:** a measured step must outlast the system's slowest chore.
**Still holds:** the rule. The figures are older than release 0.1.0.
**Superseded by:** [the record](periods.md), for what a long run does to the disk.

**Problem.** No run had been longer than about two minutes, and PostgreSQL's steps were 22 s. Neither
showed trimming, large compactions or a checkpoint. All figures are single runs on 8-core virtual
machines, with a million accounts, and every run here checked its balances.

## Thirty minutes

Seven machines with the reference links, at 79690e0, seed 7301: `bench audit --seconds 1200 --accounts
1000000 --message-bytes 20 --long-messages 0 --no-digest`, with `memory` at 8 GiB and `log_disk` at 1 GiB. That is
ten minutes of `steady` at 40,000 a second, and twenty more with three auditors. The messages were cut
from 310 bytes on average to 20, because 72 million whole ones and room to merge them do not fit in 23 GB.

| Minutes | Excess p99, ms | p99.9 | Largest node, MiB resident | Store on disk, MiB |
| --- | --- | --- | --- | --- |
| 0 to 2 | 15.2 | 23 | 8,390 | 1,553 |
| 8 to 10 | 15.2 | 23 | 8,794 | 4,440 |
| 10 to 12, audits begin | 17.7 | 28 | 8,847 | 5,071 |
| 18 to 20 | 15.0 | 20 | 9,184 | 7,919 |
| 28 to 30 | 17.7 | 28 | 9,488 | 11,435 |

No two minutes were worse than 17.7 ms, commits never paused for more than 5 ms during the audits, and
the log stayed at 1,090 MiB. Memory was **not** flat: it rose by 13%, and was still under heap plus
budget (11 GiB) at the end. Caches that are still filling would explain that, but this run cannot prove it.
The auditors' pins kept history to the end, so its expiry was not part of the steady state.

## PostgreSQL through its checkpoints

The 22 s steps had PostgreSQL hold 40,000 a second at 50 ms. With steps that include a checkpoint, its
asynchronous mode held no rate tried under 100 ms. Its synchronous mode holds more than the 3,000 that
had been tried.

| Mode | Servers, seed | Rate | Seconds | Checkpoints begun | Excess p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Asynchronous | 7, 7201 | 20,000 | 120 | 0 | 13 | 31 |
| | | 30,000 | 120 | 1 | 24 | 413 |
| | | 40,000 | 120 | 0, with one under way | 45 | 1,065 |
| | | 50,000: 43,981 committed | 120 | 2 | 8,618 | 17,580 |
| | 5, 7206 | 20,000 | 290 | 1 | 4.8 | 315 |
| Synchronous | 7, 7202 | 2,000 | 55 | 0 | 7.0 | 45 |
| | | 3,000 | 55 | 0 | 7.6 | 56 |
| | | 3,500 | 55 | 1 | 7.9 | 84 |
| | 5, 7205 | 4,000 | 155 | 0 | 3.6 | 60 |
| | | 4,500 | 155 | 1 | 4.0 | 121 |

The five servers were other machines, three in east and two in central, with the same floor of 20 ms.
An earlier run on them had 69, 90 and 128 ms at 4,000, 4,500 and 5,000, but its check could not finish:
one standby had never started, because a neighbour's copy had recycled its first log segment.

## Is the rise in memory a leak?

The store alone, with a budget of 1,024 MiB, ran 94 million transfers in 12 minutes (`bench size --accounts
1000000 --rate 130000`, short messages, 8f21404). Its memory outside the heap rose from 1,283 to 1,830 MiB,
and by only 19 MiB in the last two minutes. Twice near the end, the allocator had 833 and 948 MB in use, inside
2.1 GB of arenas whose size had stopped changing. So the live data stays within the budget, and the rest is freed
memory that the allocator keeps. Nodes with under 8 GiB [hand it back](cold-data.md), for some CPU.

## Bulk, whole values and the number of voters

These ran on the five machines, where the majority is inside the east, with one driver.

| Scenario | Commit, seed | Result |
| --- | --- | --- |
| `bulk`, 500,000 accounts | 990b931, 7401 | 360,446/s. The leader's core thread was about 80% busy, and one follower took most writes |
| | e5b0c66, 7405 | 431,245/s. Why it was higher is not known |
| `kv`, offered 25,000/s | e5b0c66, 7404 | Held, at an excess p99 of 73 ms |
| `kv`, offered 40,000/s | e5b0c66, 7403 | 20,197/s: less than it holds, so its backlog still [costs it work](lost-races.md) |
| `steady` at 20,000/s: 3, 5 and 15 voters | 8f21404; 7503, 7505, 7515 | Excess p99 of 11.1, 12.3 and 17.5 ms. The 15 shared the five machines |
