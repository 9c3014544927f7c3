# The journal

Each page records one decision: the problem, the options and their measurements, and what went wrong
on the way. Its figures are those of the commit that it names; [performance](../docs/performance.md)
has the present ones.

[Bugs](bugs/README.md) has a page for each bug: who found it, its cause, its fix and its test. [The testers' lists](testers.md) have what
independent testers are given.

Within each subject, the pages that describe the present design come first.

## Status, reads and request IDs

| Page | Decision |
| --- | --- |
| [Status and visibility](status-and-visibility.md) | Only a leader under its lease says Pending, and only a node with a lease shows uncommitted writes |
| [Own writes](own-writes.md) | A client's Pending write is forgotten only once it is Committed or the client has been told |
| [Waiting clients](waiting-clients.md) | Each event loop keeps its own, so a rollback wakes a few threads rather than 70,000 clients |
| [Named gates, and answers under the simulator](gates-and-answers.md) | Each rule that holds a write has a name and a metric, and the code that decides replies and reads is simulated |
| [Request IDs](request-ids.md) | Only an ID that carries its own date is forgotten, below a committed horizon and by a majority's time |
| [The request floor](request-floor.md) | A resend is refused by what has been swept, not by the setting |
| [A filter on disk for undated request IDs](undated-filter.md) | One read for a new ID at any age, and why the file is not mapped |
| [The canonical form](batch-format.md) | Each transaction carries an envelope, and replicas derive its request row from that |

## Consensus, starts and lost disks

| Page | Decision |
| --- | --- |
| [One jump of the term for each recovery](one-jump-for-a-recovery.md) | The first node that is ordered chooses the term, and the others take it over |
| [Our own consensus core](own-consensus-core.md) | Raft without a library, because leases and rejoining need its insides |
| [The rejoin rule](rejoin-rule.md) | Every start may be an old disk, so a node is confirmed before it votes |
| [The start decision](start-decision.md) | One pure function judges the disk, and one list says what keeps a node from voting or serving |
| [Floors](floors.md) | No log that lacks a proved commit leads, and one that contradicts it stops the cluster |
| [Signed heads](signed-heads.md) | Clients carry proof of what is Committed, signed after the commit, and only a node's signature can stop the cluster |
| [Terms from the date](dated-terms.md) | An election after a start skips all terms that old disks may have forgotten |
| [Ordered boots](ordered-boots.md) | Only a member's latest boot counts |
| [The logbook](logbook.md) | A machine remembers what its data folder held, and so notices an old one after a reboot |
| [Lost disks](lost-disks.md) | A cluster whose disks are mostly lost waits, and is founded only once |
| [Planned reboots](planned-reboots.md) | A voter that is stopped during an outage names the peers that can confirm its next start |
| [Needed waits](needed-waits.md) | Each wait of sound nodes has a twin history in which going on breaks a guarantee |
| [The log decides who counts](members-in-the-log.md) | Members are a log entry with generations, and what that does to the roll call |
| [Founding](founding.md) | Only an administrator's order founds a cluster, and it names the disks |
| [The log and its syncs](log-and-sync.md) | Records are never overwritten, and segments bypass the page cache |
| [Checkpoint transfer](checkpoint-transfer.md) | A lagging replica pulls the engine's files, while every member keeps the log after them |

## The write path and its speed

| Page | Decision |
| --- | --- |
| [Fewer wake-ups on real machines, and what helped in their place](fewer-wake-ups.md) | Each stage of a write on seven machines. No other layout of threads gains, and going round bad machines does |
| [Deleting what showed no gain](deleting-unproved-gains.md) | A speed mechanism stays only if whole nodes have shown its own gain |
| [Speed ideas that have been tried](speed-ideas.md) | Every idea that was tried, with its gain |
| [What other traffic costs](other-traffic.md) | Jars and `bulk` cost what the common path does, and `kv` is bound by the disk |
| [Beats that follow the load](stretched-beats.md) | A write waits for up to 8 ms on a node that is short of cores |
| [From a proposal to its commit, at the peak](commit-path.md) | Each millisecond at the peak. The packer takes large entries, and a commit is told first |
| [Where the time goes, on seven machines](where-the-time-goes.md) | Each phase beside its limit at 300 million keys. The machines mostly wait for their hosts |
| [What the leader's step costs, and why](step-cost.md) | Keys as words and counters as numbers. Sequencing stays on one thread |
| [What a follower spends on its banks, and the wait that it adds](runs-in-stages.md) | Batches are scanned in stages, and a node with room has no beat |
| [The rewritten write path on seven machines](peak-on-seven-machines.md) | On noisy machines at 90,000 a second, waits were longer than those of 0.2.0, and no processor time was saved |
| [One write path](one-write-path.md) | Every node proposes whole batches under credit from the leader, inside the simulator |
| [One flat form](flat-form.md) | Every run is validated where its bytes lie, by one validator |
| [Shipped runs](shipped-runs.md) | A procedure runs on the follower that forwards it, and the leader only validates |
| [What limits the sequencer](sequencer-cost.md) | Keys arrive ready to encode, and old versions are not loaded. That gains a fifth, and the rest is three equal parts |
| [The cost of a transaction](executor-cost.md) | Absent keys are proved absent in memory, and the sequencer prefetches |
| [What every replica spends](replica-cost.md) | The store's roofline; chains by hash, a sort by differing bits, and what gained nothing |
| [Parsing once](parsing-once.md) | One scan of the arguments gives the fingerprint and the record, and Jackson gets all that is unusual |
| [Where a write waits](where-a-write-waits.md) | Eleven short stages make the median, and one burst made the tail |
| [Where a write's time goes](followers-at-peak.md) | The followers beside the leader are the limit at market close, and what relieves them |
| [Fewer hand-offs](hand-offs.md) | Batches that can be recalled, no filling timer, a direct way for small messages, and gets on the event loop |
| [One thread and a beat](front-beat.md) | While writes stream in, one thread borrows all event loops and reads once a millisecond |
| [One thread for replication](entry-cadence.md) | The core owns the sockets, and only the deciding voters get and sync each entry |
| [The slowest 1%](slowest-percent.md) | Each hop timed; what a lost packet, a slow relay and a stalled follower cost |
| [Getting to 90,000 a second](market-close.md) | A backlog must not feed itself, and a busy cluster takes writes through its followers |
| [All changes on one machine](all-changes-on-one-machine.md) | Followers gained a quarter and the leader nothing. Messages, and not the sequencer, are its cost |
| [Timing the rebuild](timing-the-rebuild.md) | Each change was timed in turn with release 0.1.0, and what that found |
| [The JVM's options](jvm-options.md) | ZGC on huge pages that the node asks for itself, and a compiler that inlines less but still speculates |
| [Background threads in the idle class](idle-class.md) | A busy node with cores left lets every other thread take theirs at once |
| [A start](start-up.md) | Ahead-of-time caches, made on each machine at first use |

## Links between nodes

| Page | Decision |
| --- | --- |
| [A lone voter on a lossy link](lossy-links.md) | Release 0.5.0 sent it a second copy while losses held up commits. That is deleted |
| [Routes](routes.md) | The leader sends one copy, to each neighbour in turn, and what is overdue goes again by another path |
| [Fan-out](fan-out.md) | Two packed copies to the region that completes the majority, which relays to those beyond |
| [Peer links](peer-links.md) | Peers agree on a version, a copy of a node is shut out, and streams carry both directions |
| [Cheaper messages between nodes](cheaper-messages.md) | Each thread writes to the socket itself, an entry leaves when it is full enough, and helper threads are let go again |
| [Packets and queues at the peak](packets-at-the-peak.md) | Tiny proposals had saturated the leader. Entries go straight unless its link is full, and a busy core gets a second thread |
| [Packing](packing.md) | Zstandard in place of LZ4, and why the leader sends no second copy |
| [Bytes shipped](bytes-shipped.md) | Absolute values under small keys, rather than whole records or patches |
| [Long links](long-links.md) | A message takes the stream whose TCP window has room, most streams use Reno, and neighbours fill each other's gaps |
| [Second links](second-links.md) | A deleted segment is linked back, rather than saved by an emergency flush |
| [Collapsed links](collapsed-links.md) | A leader that loses its bandwidth pauses at once, so that its hand-over has little to drain |

## Failover, overload and sick machines

| Page | Decision |
| --- | --- |
| [One estimate of the wait decides who leads](one-estimate-of-the-wait.md) | The lead moves only if banks would wait less, counting the distance and what would pass by itself |
| [A lost region at the peak](a-lost-region.md) | Its feeds go past the region that takes its writes, and the rearmost feed has every other turn |
| [A region returns under load](a-region-returns.md) | Its nodes share one copy of the log, at up to five times the rate of writes |
| [How a node admits memory](admitting-memory.md) | A request reserves its worst case once, before it is parsed, and then never waits for memory |
| [What limits an overloaded cluster](overload.md) | The leader's sequencing thread, and its host. A full node stays full through an election |
| [Spreading an election's backlog](spreading-a-backlog.md) | For 3 s a write goes where its client waits least, and clients then drift back to even shares |
| [Going round a slow node](going-round-slow-nodes.md) | One measure moves clients and feeds, and a leader goes by its pauses |
| [A change of leader at the peak](failover-at-the-peak.md) | Clients sit an election out, and the leader's spare capacity sets the recovery |
| [Where a change of leader spends its time](change-of-leader.md) | Clients stay spread, signatures are checked once, and discarded code is what is left |
| [The tail after a change of leader](failover.md) | Followers rehearse the leader's code, and clients keep their backlog off a saturated node |
| [An election's backlog, again](election-backlog.md) | Logs are levelled before the vote, and the backlog is served in order of arrival |
| [Slow leaders and starved nodes](slow-leaders.md) | A slow leader drains and hands over, and a starved node allows for its own pauses |
| [Moving the work](moving-the-work.md) | An operator's preference steers hand-overs, and a failover is made of steps that already exist |
| [Leaders on hosts that withhold time](steady-leaders.md) | Members compare their pauses over four seconds |
| [Recovery from a silent leader, by tenths of a second](recovery-by-tenths.md) | Each tenth of a second after a lost leader |
| [An overload's fairness, and what non-voters take on](overload-and-non-voters.md) | What an overloaded follower commits, and what non-voters add |
| [Sharing a region's clients by headroom](headroom.md) | A leader counts as being as busy as its sequencer |
| [Admission](admission.md) | A lane for each identity, and a flooder is held back before it is refused |
| [A backlog's test that held by its seed](backlog-seeds.md) | A node with a full window starts no run, and a routine heartbeat delays no watermark |
| [Stalls on one disk](disk-stalls.md) | The log writes its backlog in one request, and the engine paces its writes and deletes |

## Contention

| Page | Decision |
| --- | --- |
| [A storm on nodes that are short of processor time](storm-on-starved-nodes.md) | Storming identities share one rate of starts, which falls while other banks wait |
| [Lost races](lost-races.md) | The losers on one key run again together, with their keys reserved |
| [The retry storm](retry-storm.md) | Losers wait in a line for each key, and a round looks only at the fronts of the lines |
| [A storm and its neighbours](crowded-leader.md) | The leader says how busy it is, and identities whose writes it must run wait at their own nodes |
| [Contention over long links](far-contention.md) | A race window is corrected once in a round trip, and a long rerun has its keys read ahead |
| [Contention on real nodes](contention-on-real-nodes.md) | Rows of reruns stay long on a full machine, and a pulse may pass the race window |
| [Rewrites and varied traffic](rewrites.md) | A rewritten value is shipped once; spare executors start only while runs sleep |

## The window and the engine

| Page | Decision |
| --- | --- |
| [Counters that a run does not fetch, and why they do not change in place](unfetched-counters.md) | The leader keeps the counters of its term, and the ring lost |
| [Record rows stay in their batches, and a request ID is looked up once](rows-in-their-batches.md) | The window lists where record rows lie, and request IDs stay where they were |
| [Larger write buffers, and a larger first level in a rush](write-buffer-size.md) | Buffers of 512 MiB, and what compaction costs in a steady state |
| [400 GB on one node](four-hundred-gigabytes.md) | One node loads, restarts, audits and digests the brief's values |
| [Files of values](value-files.md) | A large value is written once, and the history points to it |
| [Compactions of short rows, made in Java](own-merges.md) | Release 0.5.0 merged tables of short rows itself. That is deleted |
| [The work after the commit, in short turns](even-work.md) | The drain and the flush work in short turns. Why a concurrent collection hurts |
| [What the work after the commit costs now](engine-cost.md) | The indexer, the tree and the archive, each beside its floor |
| [Coming back at 300 million keys](back-at-full-size.md) | Catching up, filling the caches and rebuilding the index at that size |
| [Bounds in bytes](bounds-in-bytes.md) | A step, queue or cache that holds things whose size a user chooses is bounded by their bytes |
| [The two-tier store](two-tier-store.md) | Uncommitted state stays in memory, so a rollback never touches the engine |
| [The window](window.md) | Version chains in append-only generations, rather than an immutable tree |
| [History](history.md) | Undo records in runs, rather than versioned keys or snapshots with replay |
| [Engine layout](engine-layout.md) | Each kind of table gets its own layout in RocksDB |
| [The work after the log](after-the-log.md) | A cheaper indexer, second threads and thrift in a rush; why the drain and the flush got no cheaper |
| [One sort for each flush](one-sort.md) | The drain groups writes by hash, and the flush sorts rows and history together; why that gained little |
| [One row for each key](one-row-for-each-key.md) | One hash table for each write buffer, and table files from Java; why that gained far less than half |
| [Sorted layers](sorted-layers.md) | Drained rows stay in layers in memory, and a flush writes them straight into table files |
| [The engine's shortcuts](engine-shortcuts.md) | Each was measured by itself; merges use offset-value codes, and files carry checksums |
| [Replaced values](replaced-values.md) | An undo run that outgrows memory goes straight to files |
| [Deleted rows](deleted-rows.md) | Scans jump the gaps that they have crossed, and the engine makes the compactions that RocksDB would not |
| [A dense hot cache](dense-hot-cache.md) | Counters are made to fit in memory, since reading them in batches saves only a quarter |
| [A cache of large values](large-value-cache.md) | The drain writes large values through a cache by key, and finds there the ones that writes replace |
| [Reads of an old store](aged-store.md) | Filters of owners for groups of segments, and merges of undated request IDs by slices |
| [Cold data](cold-data.md) | A node sizes itself from the memory that it is allowed, page cache included |
| [Cold audits](cold-audits.md) | Auditors get more threads while they wait for the disk, and read nothing twice |
| [Long scans](long-scans.md) | Large packed pages, read one ahead, from only the undo records that are old enough |
| [The whole state in pieces](whole-state-in-pieces.md) | Digests, backups and exports use several cores, and keep their formats |
| [Checked files](checked-files.md) | The state keeps its old files until the new ones have been read back |
| [A disk that stops growing](flat-disk.md) | The record retires while a second state still fits, and undated request IDs are refused before they fill the disk |

## The record, feeds and receipts

| Page | Decision |
| --- | --- |
| [What the archive and the events cost together](cost-of-everything-on.md) | Feeds wake once a round, and leave the leader |
| [Feeds that have fallen behind](late-feeds.md) | Late feeds have threads of their own, and share what they read |
| [A long tail for the feeds](long-tail.md) | Spans are arrays, so the tail holds seconds |
| [The record](periods.md) | Appended rows lie in segments that are never merged, and retire in whole files, leaving a hash and totals |
| [The record's files](record-files.md) | Rows are appended to files that are equal on every replica, repaired alone and archived once. That saves only 0.9 µs |
| [The record, written once](record-written-once.md) | Files of the leader's packed bytes were not built, since the whole record costs 1.4 µs |
| [An index of the record](record-index.md) | Each node derives the rows and sums of each account, so a statement costs its own entries |
| [One cursor for all feeds](one-feed-cursor.md) | The log is decoded once and routed by owner, and events are made from its rows |
| [Statements from the archive](statements-from-the-archive.md) | The index retires with its rows, and a query fetches single transactions |
| [Receipts](receipts.md) | Every replica hashes the record into one tree, a majority signs its head, and old proofs are made again from the rows |

## The archive, backups and restores

| Page | Decision |
| --- | --- |
| [The archive's reach](the-archives-reach.md) | One class says how far the log is whole, how far commits are proved, and what was given up |
| [A bucket that is far away](distant-buckets.md) | One round of chunks is stored while the last is read back |
| [A model test around the real restore](archive-chains.md) | Random chains of restores, moves and faults must each give the model's state or a refusal |
| [How a rehearsal is kept apart from the real cluster](rehearsals.md) | The mark lives in the term history, and clients keep off a rehearsal |
| [One way to take over, behind one gate](one-gate.md) | Every restore is a `--take-over` or a `--rehearsal`, for good |
| [The archive](archive.md) | Overlapping chunks from any node, and no log is trimmed until they have been read back |
| [Whose an archive is](archive-identity.md) | An archive names its history, and a restored cluster only reads it until it takes over |
| [What a restore keeps](restore.md) | Old IDs keep their status, later ones are lost, and whole-state work takes no long pin |
| [Recoveries in the archive](recoveries-in-the-archive.md) | Each recovery goes on in a new folder, as a restore does |
| [Moves](moves.md) | A move copies everything, and closes only the places that the cluster was given |
| [Twins](twins.md) | Each archived object is stored twice |
| [Troubled buckets](troubled-buckets.md) | A stalled upload is ended, throttling is ridden out, and a cold object counts as unreadable |
| [Repair from the archive](repair-from-the-archive.md) | A state that no peer can replace is rebuilt from the archive, under the node's own log |
| [Catching up from the archive](catching-up-from-the-archive.md) | A node that was long away replays the archive's log on a checkpoint of its own state |
| [Signed backups](signed-backups.md) | A node signs a backup's hash with its head, and a cluster's ID shows that it signs and under which authority |
| [Keyrings](keyrings.md) | Keys are files that only grow, and no backup depends on a key that nobody was told to keep |

## The ledger and its operators

| Page | Decision |
| --- | --- |
| [Finding a payment by its reference](references.md) | The record's index lists a payment under its reference, for each of its banks |
| [An operator's calls, without storing their arguments twice](cheap-audit-trail.md) | A call's row is packed, and points to text in the record |
| [Why is a payment slow?](slowness.md) | Nodes report vitals and keep notes of slow writes, and one function names the cause |
| [The console](console.md) | A command polls the nodes and serves one page, behind a secret in its address |
| [How fast a sweep may go](sweep-pace.md) | Work that gets done pays for a sweep's walk |
| [Closing a cycle with many positions](large-cycles.md) | Gains are stored in pages, so that a close takes about 500,000 positions |
| [The ledger's keys](ledger-layout.md) | A transfer is four adds and a put, and reads nothing |
| [The ledger's time](ledger-time.md) | A transaction is dated with its ID, by a clock that never goes back and is slow to believe a jump |
| [Governing payments](governing-payments.md) | Rights go by the application that calls the ledger, and an attempted call is a savepoint that reads its counters |
| [Lapsing holds, statements and `top`](holds-statements-top.md) | A sweep, balances counted back from the present, and counts in the status |
| [What stops an import](import-doubts.md) | Whatever could bear on a balance is named, and is passed over only on request or with a control total |
| [A whole day](whole-day.md) | A trial from the release alone: a default needed the admin, and statements could lack entries |
| [The operator's day](operators-day.md) | Credit, freezes and cycles add no read to a transfer |
| [The audit trail](audit-trail.md) | Every request of an administrator that is no read is recorded, first on the node's disk |
| [The first hour](first-hour.md) | The manual was followed on separate machines; commands that could quietly do harm now refuse |

## Applications

| Page | Decision |
| --- | --- |
| [What a run is charged for](charging-a-run.md) | The time limit stops a loop or a block for good, and spares a sound call on a busy node |
| [Versions of applications](application-versions.md) | The active jar is a row in the log, and indexes are checked or built by ordinary transactions before it changes |
| [The guard](application-guard.md) | Every function of an application runs behind one guard, with a time limit |
| [Calls that kill](calls-that-kill.md) | A node names a greedy call to its peers before it can die of it, and an application cannot exit |
| [Room on the stack](stack-room.md) | No call enters the engine without enough stack to leave it |
| [Old rows](tenures.md) | A row means what was declared when it was written |
| [Index builds](index-builds.md) | Parts of a table are indexed side by side, and an idle leader plans nothing |
| [Ordered access](ordered-access.md) | Index entries sort by index key, tuples are printable, and the window sorts again after a drain |
| [Jars and addresses](jars-and-addresses.md) | Both are ordinary rows, so a restore brings its code and a change of members needs no files |
| [Exports and drops](export-and-drop.md) | Both are made of ordinary reads and transactions |
| [A team's trial](team-trial.md) | What an application and its audit found with only the release, and why a queue's head is kept between drains |

## Clients and the client port

| Page | Decision |
| --- | --- |
| [The gateway's room](gateway-room.md) | A request reserves a small reply, and a larger one takes room as it arrives or is dropped |
| [Lists of calls, and the gateway](gateway.md) | HTTPS takes a list, and a gateway wraps the Java client in the nodes' own JSON |
| [The client transport](front-transport.md) | gRPC and HTTPS on one port, with many requests to a message |
| [Rights, feeds and rude clients](front-bounds.md) | Rights are read with the data, a feed is never silent, and a body is charged as it arrives |
| [Going wide](going-wide.md) | Less work on the paths of HTTPS, single gets and the feed, and no new paths |
| [Client failover](client-failover.md) | A session with every node, and a resend as soon as any names a new leader |
| [The client's backlog](client-backlog.md) | Writes wait in order for credit, and a late attempt stays open beside its resend |
| [The client's cost](client-cost.md) | A reply touches only its own link, and gRPC runs directly on Netty; wake-ups are what is left |
| [The client's threads and sockets](client-threads.md) | One thread serves all clients while it keeps up, without Netty's pipeline; that halves the cost |
| [Generated clients](generated-clients.md) | What only running a generated client showed, and where quoted amounts are unquoted |

## Structure and upgrades

| Page | Decision |
| --- | --- |
| [Shedding the old releases](old-releases.md) | A cluster is shared only with 0.4.0, and an older log is taken over before any data |
| [The module layout](module-layout.md) | The command is compiled without the testing tools, and the release stays under 80 MB |
| [Finishing an upgrade from 0.1.0](finishing-an-upgrade.md) | What cannot be told from an old request is refused until an administrator's declaration |

## Tests

| Page | Decision |
| --- | --- |
| [Testing the fixes of 0.6.0](testers-of-0.6.0.md) | What independent testers found in 0.5.0 and in its fixes, and which changed tests they reviewed |
| [The recorded check of 0.5.0](recorded-check-of-0.5.0.md) | Seven failing nodes, with lists, the gateway, references and revocations, judged against each promise |
| [A shorter check](shorter-check.md) | The linter runs beside the tests, the start caches are trained once, and each planted bug's last seed is tried first |
| [Cases that no design could get right](impossible-cases.md) | Nineteen listed bugs became assumptions, each with its two runs and a test |
| [Assumptions, reread](assumptions-review.md) | What the libraries really promise, and the defaults and caveats that hid faults |
| [Tests that do not fail by chance](steady-tests.md) | Test clusters have a long lease, and a run that missed its case plays on |
| [Planted bugs](planted-bugs.md) | Each rule is broken on purpose, to show that the simulator notices |
| [What the simulator found](simulator-findings.md) | The bugs that seeded runs exposed, and their fixes |
| [Readers and starts under the simulator](readers-and-starts.md) | Feeds, rights and every fact of a start have seeds and planted bugs of their own |
| [The history checker](history-checker.md) | Replay the Committed IDs in order, rather than search for an order |
| [An independent check](independent-check.md) | A second checker, written from the promises alone and in another language |
| [What the drills found](drill-findings.md) | Faults between the components, and their fixes |
| [The link emulator](link-emulator.md) | Regions on one machine are TCP proxies, and a cut is silence |
| [A net for the rewrite](safety-net.md) | The check runs its parts side by side, runs every planted bug, and upgrades a real cluster of the last release |
| [Seen once](seen-once.md) | No failure counts as a false alarm until it has been run again |
| [Tests without their fixes](tests-without-their-fixes.md) | Fixes that had landed unproven were switched off, and three tests did not notice |

## Benchmarks and past figures

| Page | Decision |
| --- | --- |
| [The faults at the limits, on seven machines](limits-on-seven-machines.md) | A storm, a returning region, an empty replica and a bad leader's machine |
| [The noisy rig](noisy-rig.md) | It stalls cores and packets as a busy host does, and gives the seven machines' figures |
| [Memory over time](memory-over-time.md) | What a loaded node holds, by kind, and what still grows |
| [Each change's own gain](own-gains.md) | Fifteen changes timed on whole nodes, five with no gain that shows, and each stage beside its floor |
| [The figures of 0.5.0](figures-of-the-fifth-release.md) | Every run on one machine beside 0.4.0, and which aims were missed |
| [Release 0.5.0 on seven machines](release-on-seven-machines.md) | Market close, lost leaders and regions, and the drill at 300 million keys, beside 0.4.0 |
| [Hunting the check's races](hunting-races.md) | Every test on real nodes was read for what it assumes. Five of the causes were the product's |
| [An empty replica at the peak](an-empty-replica.md) | The cache waits by the lag behind the leader, and a copy takes the place of a long log |
| [Starving a node on one machine](starved-nodes.md) | A local node is starved by a budget of processor time, which signals enforce |
| [The rig: a yardstick on one machine](rig.md) | A leader and a busy follower on their own cores, beside unchanged nodes, and the figures of 0.4.0 |
| [The benchmark's method](benchmark-method.md) | Every run checks each balance against what its replies imply |
| [Varied traffic](varied-traffic.md) | Runs check payment rows, and draw their traffic from the seed |
| [Long runs](long-runs.md) | Thirty minutes of load, and PostgreSQL through its checkpoints |
| [What the fixes cost](cost-of-the-fixes.md) | Speed, availability and formats, for all of them together |
| [The figures of 0.2.0](figures-of-the-second-release.md) | What the manual gave for that release, and its run beside Aeron Cluster |
| [The figures of release 0.1.0](figures-of-the-first-release.md) | The runs that it published |
| [The baseline](baseline.md) | Later commits are measured in turn with one tagged commit, and every run is kept |

## Reviews of changed checks

| Page | Decision |
| --- | --- |
| [Changed checks, reviewed](reviews/review-of-changed-checks.md) | Whether each changed test is as strict as it was |
| [Changed checks, the first review](reviews/review-of-changed-checks-first.md) | The same question, for the changes from 9bd4e92 to 7b7273e |
| [Changed checks, a third review](reviews/review-of-changed-checks-third.md) | The same for the later fixes, and which new tests could fail by chance |
| [Changed checks, a fourth review](reviews/review-of-changed-checks-fourth.md) | The same for further fixes, and where the outside check and the manual differ |
| [Changed checks, a fifth review](reviews/review-of-changed-checks-fifth.md) | The same for the fixes after those |
| [Changed checks, a sixth review](reviews/review-of-changed-checks-sixth.md) | The same for 0.4.0, and whether the arguments for the open bugs hold |
| [Changed checks, a seventh review](reviews/review-of-changed-checks-seventh.md) | The same for the last fixes of 0.4.0, and which fixes are left to try |
| [Changed checks, an eighth review](reviews/review-of-changed-checks-eighth.md) | The same for the fixes after those |
| [Changed checks, a ninth review](reviews/review-of-changed-checks-ninth.md) | The same for the first changes of 0.5.0, and what the assumptions lost or claim wrongly |
| [Changed checks, a tenth review](reviews/review-of-changed-checks-tenth.md) | The same for the gateway's examples, the look-up of old payments, pins, the chains and the digest's deadline |
| [Changed checks, an eleventh review](reviews/review-of-changed-checks-eleventh.md) | The same for the client's choice of node, second copies and the window |
| [Changed checks, a twelfth review](reviews/review-of-changed-checks-twelfth.md) | The same for the beat, the links' metrics and the simulator's inquiries |
| [Changed checks, a thirteenth review](reviews/review-of-changed-checks-thirteenth.md) | The same for the engine's new formats, the floor of a wait and the tests' compiler options |
| [Changed checks, a fourteenth review](reviews/review-of-changed-checks-fourteenth.md) | The same for the client's stepped clock, the drills' several drivers and the engine in mid-upgrade |
| [Changed checks, a fifteenth review](reviews/review-of-changed-checks-fifteenth.md) | The same for the hunt for races. Two cures were taken back |
| [Changed checks, a sixteenth review](reviews/review-of-changed-checks-sixteenth.md) | The same for the faults at the limits. One storm had lost its conflicts |
