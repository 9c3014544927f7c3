# What the drills found

**Decided:** drills run on real processes and judge what clients saw, because faults lie between the components.
**Still holds:** the mends do, where their code still exists.
**Superseded by:** [one write path](one-write-path.md), for those in forwarding.

All runs were on one 32-core VM that other work kept at a load average of 20 to 100, except where a
quiet one is named. The simulator had already run over the protocol, and no drill has yet seen a
wrong answer about data or a transaction from the real server. What they found lay between the components.

## In the product

| Found by | Fault | Cause | Fix |
| --- | --- | --- | --- |
| `rollback`, 500/s | A node crashed with `ConcurrentModificationException` as it stepped down | Refusals were queued for the core thread with the executor's own list, which it then refilled. The wrong writes could have been told "refused" | Copy the list (`af23d55`) |
| `operations` | Stopping the leader with SIGTERM stopped commits for 1,540 ms, three times of three. SIGKILL cost 500 ms | The client port closed first, and took a second, while the node went on leading | Hand over before closing (`8a0c74b`). The worst gap of a rolling restart of three nodes was then 513 ms |
| `rollback`, 20,000/s | With a region's outbound links at 400 KB/s, nothing committed for 40 s though four nodes were healthy | Its three nodes had the longest logs, so each won the next election, and each gave up after 10 s | A member whose backlog cannot commit stands aside (`cfb7c9f`) |
| `rollback`, 20,000/s | Undoing 72,072 versions took 555 ms on the old leader, and 22 and 112 ms on its followers | It also answers every waiting client, and took each off a heap | A deque for waiters that come in order (`4a60362`) |
| `chaos`, seed 31 | A node started on a full disk exited, six times in 12 s | Opening RocksDB writes a manifest | It waits for space, and says so (`FullDiskIT`) |
| `old-disk` | A running node's watermark fell from 7.117257 to 0.0 | A read met a flipped bit, and the node started afresh within its process. Its positions began again while its uptime ran on | Its status shows the restart (`27df344`). The checker is unchanged |
| Every drill | Each call that timed out logged a 50-line stack trace | The HTTP server's default | Turned off |

The full-disk fault showed only after `chaos` began to restart nodes while its other faults lasted.

Rollback before and after the deque, on a quiet VM of the same kind, alternately, three runs each:
seven nodes, 25,000 writes a second, about 72,000 versions with the leader alive and 64,000 with it
restarted.

| Milliseconds | Heap | Deque (`82737a1`) |
| --- | --- | --- |
| Old leader, alive | 106, 127, 279 | 93, 93, 111 |
| Its followers | 12 to 40 | 4 to 26 |
| Slowest node when the leader was restarted | 3 to 12 | 5 |

The 250 ms limit is met and the 10 ms goal is not. A restarted leader has no waiters, and needs 5 ms,
so nearly all of the rest is telling 72,000 writes that they are Invalid, in code that has never run
before. These six runs were stopped by a time limit while checking, so they have no verdict; a run at
12,000/s just afterwards was clean. [Waiting clients](waiting-clients.md) takes it from there.

## In the drills themselves

| Mistake | What it did | Now |
| --- | --- | --- |
| The checker took a reply of Invalid for a refusal | Flagged reads that had lawfully shown the write while it was Pending | The reply accounts for its own ID, and no other (`485629f`) |
| `rollback` throttled to 20 KB/s at low rates | Heartbeats starved too, and the leader lost its lease before it was far ahead | At least 100 KB/s |
| `rollback` waited for leadership to drift east | With five nodes it never does | It hands over explicitly |
| A round began amid the last one's backlog | The leader could not get 60,000 ahead in time | It waits up to 20 s for the backlog |
| `observe` asked once which nodes were up at the end | After a power cut every connection was stale, so it picked none and reported a healthy cluster as stuck | Every node must be healthy, and is asked until it is |
| The driver had a node's 3 GiB heap | It ran out with 1.5 million writes unanswered | Up to 16 GiB |

## Runs without a violation

| Drill | Nodes | Writes a second | Seen |
| --- | --- | --- | --- |
| `failover` | 7 | 500 | Commit gaps of 585 ms (frozen), 523 (cut off), 497 (killed) |
| `failover` | 3 | 28,000 | 1,052, 614 and 608 ms. Waits did not calm down until the end, at a load average of 67 |
| `failover` | 5 | 28,000 | 668, 569 and 496 ms; calm after 18.5, 7.0 and 1.5 s, at a load average of 100 |
| `rollback` | 7 | 12,000 | 65,798 versions in 177 ms, at a load average of 80 |
| `region-loss` | 7 | 500 | Gap of 825 ms; caught up in 5.8 s, starting the processes included |
| `no-majority`, `old-disk`, `operations` | 7 | 500 | |
| `chaos` | 7 | 2,000 | Six runs, 15 minutes of faults, 97 terms; the last is seed 31 after its fix |
| `chaos` | 3 | 27,000 | 63 s, 7 terms |

That VM could not hold 40,000 writes a second on seven nodes beside its other work, so none of
these is a drill at its full rate.

## At the full rate

The first `drill rollback` at 40,000/s (seed 1768951572) could not go on: it asked for a hand-over to
a node that had just come back, and the leader paused writes at once, gave the successor one second,
and gave up. No answer was wrong, but an operator would have met the same. A requested hand-over
now waits, for up to 8 s, until the successor keeps up, and only then pauses writes.
`aHandOverWaitsForALaggingSuccessorWithoutPausingWrites` keeps it so, and the same seed passes.

On separate machines, `drill observe` once reported that the cluster had not come back after a power
cut on all seven nodes. It had. The drill chose which nodes to wait for with one round of status
calls, all of which failed, and then waited for an empty set. It now waits for every node.
