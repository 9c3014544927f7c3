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

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [testing.md](../docs/internals/testing.md), "Drills":

| Drill | What happens |
| --- | --- |
| `failover` | The leader is frozen, then cut off while clients still reach it, then killed. If no probe was told Invalid, the cut is played again, at most twice, and counted in `rounds_replayed` |
| `rollback` | The leader's region is throttled until it is `--depth` versions ahead, then cut off: once with the leader alive, once killed. A round that undoes fewer is played again, at most twice, and counted in `rounds_replayed`. It fails if the throttled leader stops leading, unless the machine starved the nodes or the links for half a lease. Up to ten such rounds are played again, and counted in `rounds_starved` |
| `region-loss` | The largest region falls silent and loses power, then returns |
| `no-majority` | A majority is cut off, then killed |
| `old-disk` | A bare majority commits. One of it returns with an empty, restored, torn or bit-flipped disk, and meets only the nodes that lack those commits |
| `chaos` | Overlapping kills, power cuts, pauses, cuts of every kind, loss, throttling, hand-overs, and wiped, slow, stalled and full disks |
| `grey` | Under the traffic and links of `bench contended`, one at a time: a slow disk on a follower and on the leader, a full disk, a stepped clock, 2% loss, narrow links at the leader, a follower that hears nothing, a leader cut from a minority, an emptied follower, and a starved follower and leader. It reports `done_in_5s_share`, and for each fault the `recovery_s` from its end until 99% of writes have under 300 ms of excess, and what the nodes were `limited_by`. `--faults` picks some |
| `operations` | Leadership is handed over, every node restarts with a new certificate, and a machine is replaced |
| `design-size` | Market close with everything on, while nodes restart, are replaced, fall silent and starve |
| `observe` | It loads and judges the cluster in `--cluster cluster.json` while you break it. Every node must be back by the end |

A round of `failover` or `rollback` may begin amid the last one's backlog, which then counts in its figures.
So does the backlog of a cold start: under heavy traffic, give seven nodes on one machine `--warm-up 60`. With `--pending`, transfers take their Pending IDs, so that thousands wait for a rollback's verdict.

On one machine, a power cut kills the process and wipes its witness, but the page cache survives. Only
the simulator, and `observe` on separate machines, see unsynced writes dropped. Slow and full disks need
a C compiler, and are otherwise left out.

A *starved* node gets a third of the processor time that it used in the second before, and is frozen whenever it has overdrawn that.
`tidemark fault starve NODE` does the same to a node of the demo, until `fault resume NODE` or `fault heal`.
With `--cores 3`, each node of a drill has three cores of its own, so that what one lacks does not go to the others.

#### At the design size

```sh
bin/tidemark drill design-size --accounts 200000 --rate 20000
bin/tidemark drill design-size --accounts 100000000 --cluster cluster.json
```

It opens the accounts with 16 bytes of details each, so that 100 million make 300 million keys. The load then jumps from 4/9 of the rate to all of it,
with an archive, every bank's events and an auditor. It plays `restarted_follower`, `replaced_replica`, `silent_leader`, `silent_region`, `starved_follower` and `starved_leader`, or those in `--faults`.
The replaced replica starts on an empty disk, and must give the statement and the receipt of a payment from before it joined. Any node that dies unasked fails the drill.

On seven machines the reference messages filled 13 GB of free disk in six minutes, at 370 B a write. With `--traffic message-bytes=16,long-messages=0` a write takes about 215 B, and its history.
One driver puts every bank in its own region, whose two followers then run all the writes. With `--drivers`, the others play their banks until the first stops, and hand it their tallies. They do not know when a fault begins, so they keep their delays by half seconds, and each counts in the span in which it ends.
A second drill on one cluster was refused at first, because the probes' accounts in the test currency XTS were taken for real money.

A running cluster needs an archive. The drill prints each fault for you to cause in a line with `NOW:`, and waits until the node falls silent. It cannot see starvation, so cause that at once.

`healthy` has the delays before any fault, and `new_replica` the seconds until that node served and proved. `recovery_s` counts from the gap in commits if the leader was lost, and otherwise from the fault's end.
Above 2,000 writes a second, the payment rows of 5% of the banks are read back. Every balance and event is checked at any rate.

#### How a drill judges

Probes on every node write, race, read, resend, follow the feed and ask for statuses. They never retry, and
go on while their node is cut off. The checker sees only what they sent and received, and when. It replays
the Committed transactions in ID order, and holds every answer against that replay and
[guarantees](../docs/guarantees.md) 1 to 10. `CheckerTest` has a faulty history for each kind of violation.

The bank traffic has its own check: each balance must equal what the replies imply, and all replicas
must have the same digest.
