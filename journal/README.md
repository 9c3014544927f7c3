# The journal

Each page records one decision: the problem, the options and their measurements, and what went wrong
on the way. Its figures are those of the commit that it names; [performance](../docs/performance.md)
has the present ones.

| Page | Decision |
| --- | --- |
| [Status and visibility](status-and-visibility.md) | Only a leader under its lease says Pending, and only a node with a lease shows uncommitted writes |
| [Our own consensus core](own-consensus-core.md) | Raft without a library, because leases and rejoining need its insides |
| [The rejoin rule](rejoin-rule.md) | Every start may be an old disk, so a node is confirmed before it votes |
| [The two-tier store](two-tier-store.md) | Uncommitted state stays in memory, so a rollback never touches the engine |
| [The window](window.md) | Version chains in append-only generations, rather than an immutable tree |
| [Waiting clients](waiting-clients.md) | Each event loop keeps its own, so a rollback wakes a few threads rather than 70,000 clients |
| [History](history.md) | Undo records in runs, rather than versioned keys or snapshots with replay |
| [Long scans](long-scans.md) | Large packed pages, read one ahead, from only the undo records that are old enough |
| [Engine layout](engine-layout.md) | Each kind of table gets its own layout in RocksDB |
| [Sorted layers](sorted-layers.md) | Drained rows stay sorted in memory, and a flush merges them straight into table files |
| [Stalls on one disk](disk-stalls.md) | The log writes its backlog in one request, and the engine paces its writes and deletes |
| [Cold data](cold-data.md) | A node sizes itself from the memory that it is allowed, page cache included |
| [Bytes shipped](bytes-shipped.md) | Absolute values under small keys, rather than whole records or patches |
| [Lost races](lost-races.md) | The losers on one key run again together, with their keys reserved |
| [The request floor](request-floor.md) | A resend is refused by what has been swept, not by the setting |
| [The cost of a transaction](executor-cost.md) | Absent keys are proved absent in memory, and the sequencer prefetches |
| [The ledger's keys](ledger-layout.md) | A transfer is four adds and a put, and reads nothing |
| [The log and its syncs](log-and-sync.md) | Records are never overwritten, and segments bypass the page cache |
| [Fan-out](fan-out.md) | Two packed copies to the region that completes the majority, which relays to those beyond |
| [Checkpoint transfer](checkpoint-transfer.md) | A lagging replica pulls the engine's files, while every member keeps the log after them |
| [The client transport](front-transport.md) | gRPC and HTTPS on one port, with many requests to a message |
| [Going wide](going-wide.md) | Less work on the paths of HTTPS, single gets and the feed, and no new paths |
| [Admission](admission.md) | A lane for each identity, and a flooder is held back before it is refused |
| [Client failover](client-failover.md) | A session with every node, and a resend as soon as any names a new leader |
| [Getting to 90,000 a second](market-close.md) | A backlog must not feed itself, and a busy cluster takes writes through its followers |
| [Shipped runs](shipped-runs.md) | A procedure runs on the follower that forwards it, and the leader only validates |
| [The slowest 1%](slowest-percent.md) | Each hop timed; what a lost packet, a slow relay and a stalled follower cost |
| [What the simulator found](simulator-findings.md) | The bugs that seeded runs exposed, and their fixes |
| [Planted bugs](planted-bugs.md) | Each rule is broken on purpose, to show that the simulator notices |
| [The link emulator](link-emulator.md) | Regions on one machine are TCP proxies, and a cut is silence |
| [The history checker](history-checker.md) | Replay the Committed IDs in order, rather than search for an order |
| [An independent check](independent-check.md) | A second checker, written from the promises alone and in another language |
| [What the drills found](drill-findings.md) | Faults between the components, and their fixes |
| [The first hour](first-hour.md) | The manual was followed on separate machines; commands that could quietly do harm now refuse |
| [The benchmark's method](benchmark-method.md) | Every run checks each balance against what its replies imply |
| [Long runs](long-runs.md) | Thirty minutes of load, and PostgreSQL through its checkpoints |
| [The baseline](baseline.md) | Later commits are measured in turn with one tagged commit, and every run is kept |
| [Assumptions, reread](assumptions-review.md) | What the libraries really promise, and the defaults and caveats that hid faults |
