# Speed ideas that have been tried

Look here before trying an idea. Each row is one idea, with what it gained, what became of it, and the page that has the method. Nothing was measured for this page.

**Covered:** the pages in [the journal's groups](README.md) on the write path, links, failover and overload, contention, the window and the engine, and clients; those on the record's files, its index and the feeds; and those on the log, the batch's format, request IDs, waiting clients, signed heads, checkpoint transfer and receipts.

**Not covered:** the other pages on status, reads, consensus and starts; statements from the archive; the groups on the archive, applications, structure, tests, benchmarks and reviews; the ledger, but for its keys and its sweep; and the pages on bugs.

How to read the rows:

- **Figures compare only within a row.** Most are single runs on shared virtual machines, whose noise is often a tenth or more. Read the page before relying on a small difference.
- "A to B" means A without the idea and B with it. µs and ns are processor time for a transaction, unless the row names another unit of work.
- *Excess* is the wait beyond the links' floor. "Excess 13.5; 43 ms" gives its median and p99.
- *Kept* means that no later page says that it was removed. *Replaced* was kept for a time. *Dropped* was tried and left out. *Not built* was only weighed, so a gain in its row is an estimate.

Some verdicts were later reversed, so a failure holds only for its conditions. The idle class gained nothing at 90,000 a second and much at 170,000. A beat gained little until one thread ran all loops. Order of arrival gained nothing until the client and the credit stopped undoing it. Choosing a stream by its TCP window was first judged on machines that were degrading.

## Client

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Send at most one message a millisecond | About 9% more commits for a flooded leader. Without it the client costs about a quarter more, and waits up to 1 ms less | Replaced: a message leaves when the turn ends | [client-failover](client-failover.md), [client-backlog](client-backlog.md) |
| Send a get as soon as nothing is owed | 16 callers: 15,600 to 18,800 gets a second | Kept | [going-wide](going-wide.md) |
| Search for deadlines only when the earliest is due | Not measured by itself. With packing, the search was 12% of the client under a backlog | Kept | [client-failover](client-failover.md) |
| Read heads without patterns | 2.8 µs a write, against stubs | Kept | [client-cost](client-cost.md) |
| Review all links only when one has changed | 4.2 µs a write, against stubs | Kept | [client-cost](client-cost.md) |
| Move the timer when an answer comes | 7.3 µs a write, against stubs | Kept | [client-cost](client-cost.md) |
| gRPC directly on Netty's HTTP/2 | 5.8 µs a write, against stubs. On real nodes all four changes gave only 46 µs, against release 0.2.0's 50 | Replaced by the client's own HTTP/2 | [client-cost](client-cost.md) |
| Write a small message as one buffer | About 5%, within noise | Kept | [client-cost](client-cost.md) |
| One thread serves all clients while it keeps up | 38.9 to 37.3 µs a write at first. It paid only with the next row | Kept | [client-threads](client-threads.md) |
| Drive TLS and HTTP/2 without Netty's pipeline | 33.2 to 22.3 µs a write. All of that page's changes: 42 to 22 µs, for a median wait 0.33 ms longer | Kept | [client-threads](client-threads.md) |
| When a second thread joins | 34.4 µs a write at 0.3 ms, about 27 at 1 ms, and about 22 at 3 ms, where calls queue | 1 ms kept | [client-threads](client-threads.md) |
| Hold the newest head apart; parse each signed head once a process | Not measured by themselves. Profiles give 1.1 and 0.6 µs | Kept | [client-threads](client-threads.md) |
| A second thread in place of the client's rest, for reads | As much as not resting, for 30% more time | Dropped | [front-beat](front-beat.md) |
| Rest for 1.5 ms, on top of a 2 ms beat | Worse: excess 10.2; 27 to 11.9; 35 ms | Dropped | [headroom](headroom.md) |
| Write through a near follower | Excess p99 150 to 39 ms at 60,000 a second | Kept, now at every rate | [market-close](market-close.md) |
| Move to a near leader that is less busy than the follower | None: excess 52; 903 to 55; 834 ms | Dropped | [followers-at-peak](followers-at-peak.md) |
| Let the leader take its region's clients | Worse. At 90,000 a second, excess 9.9; 25 to 14.8; 48 ms with all of them. With a quarter, the rate fell from 212,000 to 178,000 | Dropped. Not run again since its three causes were changed | [headroom](headroom.md) |
| Count a node that commits later as busier | Not measured by itself | Kept | [headroom](headroom.md) |
| Send from the caller's thread | Saves a wake-up, but makes each write a message | Not built | [client-cost](client-cost.md) |
| The client adds a thread after 0.3 or 0.1 ms | None, for up to 5 µs | Dropped | [stretched-beats](stretched-beats.md) |

## Client port

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Wake the executors once a turn | None: loops 29.3 to 28.5 µs a write | Replaced by the beat | [front-transport](front-transport.md) |
| A 1 ms beat on each of several loops | 29.3 to 25.1 µs a write before a fake replica. On real nodes, none: 45.3 to 42.9 on one follower and 59.4 to 62.0 on another | Replaced by the next row | [front-transport](front-transport.md), [front-beat](front-beat.md) |
| One thread borrows all loops, on a 1 ms beat | 45.3 to 31.9 µs for a write served. With idle cores a write waits 0.5 ms longer | Kept | [front-beat](front-beat.md) |
| One fixed event loop in place of three | 43 to 35 µs a write, but it caps HTTPS | Dropped | [hand-offs](hand-offs.md) |
| A beat of 2 ms | 31.9 to 28.7 µs a write, but excess 8.8; 25 to 10.2; 27 ms at 90,000 a second | Dropped | [front-beat](front-beat.md), [headroom](headroom.md) |
| A beat of 0.5 ms | 36.0 µs a write against 31.9. No shorter wait at 90,000 a second | Dropped | [front-beat](front-beat.md), [slowest-percent](slowest-percent.md) |
| A beat and a spacing of 0.6 ms | Excess p50 6.5 to 5.7 ms at 35,000 a second. None in a second try, where the leader took 2 µs more | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Nearly every wake-up reads the sockets | Loops 8.1 to 7.8 µs | Kept | [front-beat](front-beat.md) |
| Look at the sockets between beats while reads arrive | A read's median 1.89 to 1.05 ms, with no rest in the client | Kept | [front-beat](front-beat.md) |
| Send a proposal at every such look | Worse: a write's excess 6.6 to 7.9 ms | Dropped | [front-beat](front-beat.md) |
| Drop empty flushes through TLS | 45.7 to 43.9 µs for a write served | Kept | [front-beat](front-beat.md) |
| Small messages bypass Armeria's streams | 13% of the loops' time | Kept | [hand-offs](hand-offs.md) |
| Answer gets from memory on the event loop | Loops, executors, readers and link together: 93.1 to 90.2 µs a write | Kept | [hand-offs](hand-offs.md) |
| Keep the loops off the proposer's lock | An answer's p99 wait for its loop, 19–32 to 7–23 ms | Replaced by flat combining | [followers-at-peak](followers-at-peak.md) |
| Look up a caller's revocation only after a change | Not measured by itself. It was 26% of a reader's time | Kept | [followers-at-peak](followers-at-peak.md) |
| Waiting writes are kept off the core thread | A rollback's slowest replica, with the old leader alive: 314 and 353 ms to under 10 | Kept, now in the proposer | [waiting-clients](waiting-clients.md) |
| Pace status polls that come as calls | Not measured by itself. Polls had raised the leader from about 55 to 75 µs | Kept | [admission](admission.md) |
| The JDK's Base64, into a pooled buffer | A scan of 16 KB values: 9,880 to 12,520 rows a second | Kept | [going-wide](going-wide.md) |
| Write a large reply in pieces of 32 KiB | None: 16–22 to 22–25 µs a value | Dropped | [front-bounds](front-bounds.md) |
| One timer for all idle feeds | 2,000 feeds took 1.3 cores. The whole node now takes 0.19 | Kept | [front-bounds](front-bounds.md) |
| Decode the log once for all feeds, and route by owner | 60 feeds: 78–156 to 10 µs a payment | Kept | [one-feed-cursor](one-feed-cursor.md) |
| Number the owners once, with rights as bits | Not measured by itself. `feed` took 5–6 µs before and 1.7–2.5 later | Kept | [one-feed-cursor](one-feed-cursor.md) |
| Pace auditors' pages | The leader's retransmissions in 6 s fell from 42–139 to 2–17. The run's p99 stayed, and short audits slowed | Dropped | [cold-audits](cold-audits.md) |
| Our own TLS and HTTP/2 on the server | About a seventh of the loop | Not built | [headroom](headroom.md) |
| Encode replies by hand | All of protobuf is 5% of a loop | Not built | [hand-offs](hand-offs.md) |
| A beat of eight writes, 0.25 to 1 ms | At 90,000 a second, the port's, executors' and client's stages 2.24 to 1.60 ms, for 1.9 µs. None shown at 90,000 now that a roomy node has no beat | Kept | [stretched-beats](stretched-beats.md), [own-gains](own-gains.md) |
| No beat at 90,000 a second | Those stages 2.24 to 1.39 ms, for 4.8 µs | Not built; a second run gave excess p50 5.13 to 4.67 | [stretched-beats](stretched-beats.md) |
| A 0.5 ms beat on each of three threads | Worse than none: 11.4 against 9.6 µs | Dropped | [stretched-beats](stretched-beats.md) |
| Stretch the beat by the cores' load | The port 6.2 to 4.4, 3.7 and 3.4 µs at 2, 4 and 8 ms. Capacity 150,000 to 159,000 in one pair. In eleven pairs, an overloaded port 3.7 to 2.7 µs | Kept | [stretched-beats](stretched-beats.md), [own-gains](own-gains.md) |
| Less work around a head's signature | Signing 8.7% to 6.5% of the port | Kept | [stretched-beats](stretched-beats.md) |
| `answerer`, timed by itself | A leader's `core` 6.5 to 5.9 µs for its own write; costs 1.2 µs and 0.25 ms | Kept | [stretched-beats](stretched-beats.md) |
| A late feed's page covers up to eight spans | Events' p99 1.6-12 s to 62 ms when all fell behind together; still 72 s on the rig | Kept | [late-feeds](late-feeds.md) |
| Late feeds get threads of their own, and the rearmost every other turn | 40 scattered feeds are live after 12.5 s, from 22 | Kept | [late-feeds](late-feeds.md) |
| Late feeds whose spans are decoded go first | 12.5 to 2.8 s | Kept | [late-feeds](late-feeds.md) |
| Check an event's names with the quick scanner | From twice the writing of its JSON to 0.6 times | Kept | [late-feeds](late-feeds.md) |
| Spans as arrays, and a tail of 128 MiB | On seven machines, with other changes: events' p99 2,089 to 84 ms | Kept | [long-tail](long-tail.md) |

## Executors

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| A transfer is four adds and a put, and reads nothing | Not measured by itself | Kept | [ledger-layout](ledger-layout.md) |
| Followers run the procedures | The leader: 53 to 40 µs, and 90,000 a second held | Kept | [shipped-runs](shipped-runs.md) |
| Prove small keys absent in the hot cache | An absent key: 4.6 to 0.5 µs among a million, and 5.4 to 2.3 among 9.4 million | Kept | [executor-cost](executor-cost.md), [engine-shortcuts](engine-shortcuts.md) |
| Prove late request IDs new | Preparing: 11.9–13.4 to 6.9–7.7 µs | Replaced by dated IDs | [executor-cost](executor-cost.md) |
| A filter on disk for undated request IDs | A new ID on the thirtieth day: 6.8 to 2.2–3.0 µs | Kept | [undated-filter](undated-filter.md) |
| A Bloom filter of remembered keys | 43.7 to 36.9 µs for a write served | Kept | [front-beat](front-beat.md) |
| A Bloom filter for `APPEND` tables | 41.1 to 30.7 µs for a write served. It fades as the table grows | Kept | [front-beat](front-beat.md) |
| Check and encode names in place | Garbage 7,370 to 6,590 B | Kept | [executor-cost](executor-cost.md) |
| Scan the JSON once, for the fingerprint and the record | About 3.3 µs and 12 KB a run | Kept | [parsing-once](parsing-once.md) |
| Write JSON without Jackson | Little: 500 to 471 ns | Kept | [parsing-once](parsing-once.md) |
| Fetch a run's counters together, first try | None: 8.1–8.2 to 8.4–9.3 µs | Dropped | [executor-cost](executor-cost.md) |
| Look up written keys together at the run's end | With two other changes, 9.5 to 8.1 times the `apply` stage | Kept | [flat-form](flat-form.md) |
| Find numbers a word at a time, and send bounds as limits | 8.5 to 8.2 times the `apply` stage | Kept | [flat-form](flat-form.md) |
| A snapshot remembers counters | Costs about 3% where no counter is hot. Its gain under `bulk` was not measured | Kept | [flat-form](flat-form.md) |
| Encode a run straight into its proposal | Garbage 11.0 to 8.5 KB, and no time that showed | Kept | [followers-at-peak](followers-at-peak.md) |
| Ship a rewritten value once, as a delta | Into the leader: 8 to 2.8 KB a call, for a tenth of an executor's time | Kept | [rewrites](rewrites.md) |
| Batches that can be recalled, and no proposer thread or filling timer | Not measured by themselves. The stage went from 1–2 to 0.3 ms, and saved no processor time | Kept | [hand-offs](hand-offs.md) |
| A batch fills for 2 ms | Proposals 4,800 to 2,800 a second, for 0.5 ms of the median | Replaced by the rest and the beat | [followers-at-peak](followers-at-peak.md) |
| An executor rests after its proposal | 94.2 µs a write with none, 90.2 with 0.25 ms and 85.4 with 0.5 | Kept; skipped during a beat. The test that rejected 0.5 ms [failed for other reasons](backlog-seeds.md) | [hand-offs](hand-offs.md) |
| Replace the fair semaphore by a gate | Not measured by itself. It ended a collapse to a few thousand commits a second | Replaced by credit | [market-close](market-close.md) |
| Spare executors only for runs that sleep | Spare runs 700 to 100 a second | Kept | [rewrites](rewrites.md) |
| Spin 100 µs on the proposer's lock | Asleep on it: 190% to 90% of a core | Replaced by batches and flat combining | [rewrites](rewrites.md), [hand-offs](hand-offs.md) |
| Share executors among identities by time | In a storm, others' wait p99 from 1.47 to 1.21 times the usual | Kept | [crowded-leader](crowded-leader.md) |
| A late follower leaves quick runs to the leader | Its queue's p99, 160–800 to 58–285 ms | Dropped, as it broke the rule that a backlog runs once. The page calls it promising | [followers-at-peak](followers-at-peak.md) |
| Find a write's meters on arrival | None: 23.8 to 23.6 µs | Dropped | [front-beat](front-beat.md) |
| Prefetch a batch's arguments | None: 19.6 to 20.6 µs | Dropped | [front-beat](front-beat.md) |
| Skip the look-up of 0.1.0's request IDs | Not measured; 3% of the executors. A resend could run twice | Dropped, and later built: see [rows-in-their-batches](rows-in-their-batches.md) | [front-beat](front-beat.md) |
| Leave counters for the leader to read | 18% of an executor, moved to the one full thread | Not built | [headroom](headroom.md), [flat-form](flat-form.md) |
| A sweep's pace follows its work, and it looks each due row up | The look-up: 200,000 holds lapse in about 3 s, from 10.6–12.7 | Kept | [sweep-pace](sweep-pace.md) |
| Look a new request ID up once | A run 12.9 to 11.6 µs; 12.3 in an older cluster. The rig's executors 5.2 to 4.6 µs | Kept | [rows-in-their-batches](rows-in-their-batches.md), [own-gains](own-gains.md) |
| Built-in procedures skip the checks of the stack; tables without a shared map | A run 11.09 to 10.49 µs | Kept | [rows-in-their-batches](rows-in-their-batches.md) |
| Load the counters' tags with no branch between them | A run 9.88 to 9.70 µs | Kept | [rows-in-their-batches](rows-in-their-batches.md) |
| A second executor after 0.3 ms | None | Dropped | [stretched-beats](stretched-beats.md) |
| Slots of counters on the leader, and their tags on every node | The rig's executors 6.9-7.2 to 4.4-5.9 µs. The sequencer 6% dearer. By itself, the executors 5.4 to 4.5 µs | Kept | [unfetched-counters](unfetched-counters.md), [own-gains](own-gains.md) |
| Fetch counters for a whole batch of runs | About 0.6 µs at any size, by the profile | Not built | [unfetched-counters](unfetched-counters.md) |
| No beat for a dense stream on a roomy node | Rig at 90,000: excess p50 0.1-0.9 ms less in six runs, and p99 less in five; a quarter of a core more. In eleven pairs, excess 5.7; 17.6 to 4.8; 14.0 ms, for 2.8 µs | Kept | [runs-in-stages](runs-in-stages.md), [own-gains](own-gains.md) |
| A beat of 0.16 or 0.06 ms | 0 to 0.7 ms of the median, none of the p99 | Dropped | [runs-in-stages](runs-in-stages.md) |
| Runs on the client port's own thread | Worse with the beat (p50 6.5-9.8); without it, no better than executors that never rest | Dropped | [runs-in-stages](runs-in-stages.md) |
| Scan a batch in stages, prefetch its IDs, ask a write once | 9% of the executors on a lone node, and within the noise on the rig. Still so in eleven pairs | Kept | [runs-in-stages](runs-in-stages.md), [own-gains](own-gains.md) |
| Heads by identity, one array of waits, known names | About 4% of the port | Kept | [runs-in-stages](runs-in-stages.md) |
| Prefetch a get's keys | 17.5% to 14.3% of the port with up to 20 keys | Kept | [runs-in-stages](runs-in-stages.md) |
| Batches go on while an executor is preempted | Single runs 50% to 3%, no time | Dropped | [runs-in-stages](runs-in-stages.md) |
| Netty's pooled allocator; no checks of access | None | Dropped | [runs-in-stages](runs-in-stages.md) |
| Batches three times as long; a second executor after 6 ms | None | Dropped | [runs-in-stages](runs-in-stages.md) |
| The quick level for proposals within a region; a whole stretch at 85% | Not resolved on the rig. By profile, 4% of the executors and 0.6 µs of the port. The level showed none in eleven pairs | Kept | [runs-in-stages](runs-in-stages.md), [own-gains](own-gains.md) |
| A roomy node without a beat rests half a spacing | Excess p50 0.2-0.3 ms less in each of three runs | Kept | [runs-in-stages](runs-in-stages.md) |
| Scan in stages only from 24 writes a batch | A run takes 0.97 times as long in large batches. Small ones had lost 8% | Kept | [runs-in-stages](runs-in-stages.md) |

## Sequencer

This includes lost races and their reruns.

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Prefetch the window for a group of runs | 4.6–4.8 to 2.2–3.4 µs | Kept | [executor-cost](executor-cost.md) |
| Prefetch from every generation that a run is behind | None: 5.12 to 5.14 µs | Dropped | [replica-cost](replica-cost.md) |
| Compare short tables and names as one word | 6% | Kept | [replica-cost](replica-cost.md) |
| Link appended rows in groups | Not measured by itself. It was a tenth of the core thread | Kept | [replica-cost](replica-cost.md) |
| Decode proposals on the core thread | Worse: 50% to 67% busy | Dropped | [one-write-path](one-write-path.md) |
| Validate flat runs where they lie | 7.0, 5.7, 5.7 to 3.8, 4.0, 2.9 µs; garbage 5.9 to 1.6 KB | Kept | [flat-form](flat-form.md) |
| Runs carry each key's shape, and fixed-width numbers | 2,249 to 1,917 ns | Kept | [sequencer-cost](sequencer-cost.md) |
| Never load a version older than the run | 1,917 to 1,844 ns | Kept | [sequencer-cost](sequencer-cost.md) |
| Parse on the thread that unpacks | 1,833 to 1,658 ns, and 525 on the other thread | Dropped | [sequencer-cost](sequencer-cost.md) |
| Touch a proposal's bytes first | None: 1,794 to 1,781 ns | Dropped | [sequencer-cost](sequencer-cost.md) |
| One copy fewer, and fewer instructions for each key | None: 1,592 to 1,605 ns | Dropped | [sequencer-cost](sequencer-cost.md) |
| `System.arraycopy` for short keys | None: 1,605 to 1,584 ns | Dropped | [sequencer-cost](sequencer-cost.md) |
| Generations that fit the second-level cache | None: 1,481 to 1,513 ns | Dropped | [sequencer-cost](sequencer-cost.md) |
| Encode entries on another thread | Encoding is 0.5 µs, and waiting would give back half | Not built | [sequencer-cost](sequencer-cost.md) |
| The leader proposes its own plain runs as bytes, and another thread answers them | Not measured by themselves | Kept | [headroom](headroom.md) |
| Losers try again alone, or queue one by one | Hot calls waited seconds, or never finished | Dropped | [lost-races](lost-races.md) |
| Losers run again on the sequencer's thread | About 0.3 ms quicker, but user code can stop heartbeats | Dropped | [lost-races](lost-races.md) |
| Losers run again in a row, with keys reserved | Hot calls' p99: 10,547 to 9.7 ms | Kept | [lost-races](lost-races.md) |
| Reserve tables only after a loss on a new key | `kv`: 3,000 to 20,200 a second | Kept | [lost-races](lost-races.md) |
| A line for each key, and bounded rounds | A storm had fallen to about 200 a second. It now holds 17,400–19,300 with 45,000 in flight | Kept | [retry-storm](retry-storm.md) |
| Size reruns by time | Not measured by itself. Seating calls again was 30% of the core thread | Kept | [rewrites](rewrites.md) |
| One pass over ranges and reservations, with filters | 28% and 13% of the core thread, to 9% and 5% | Kept | [crowded-leader](crowded-leader.md) |
| Read a long rerun's quiet keys ahead | 58–60 to 38–40 µs a call | Kept | [far-contention](far-contention.md) |
| Size rows by what reruns take, and let pulses pass the race window | Together, excess 73; 1,085 to 23; 190 ms | Kept | [contention-on-real-nodes](contention-on-real-nodes.md) |
| Send calls that mostly lose straight to the leader | No worse without a backlog. With one, 1.63 runs a call against 1.07 | Dropped, with its switch | [contention-on-real-nodes](contention-on-real-nodes.md), [far-contention](far-contention.md) |
| Start the next row on predicted writes | The sequencer's third of the limit on contended calls | Not built | [far-contention](far-contention.md) |
| Ship runs that scanned | Spreads them over six followers | Not built | [crowded-leader](crowded-leader.md) |
| The window notes when each table was last written | A quiet scan 2.2 to 0.8 ms, but 0.05 µs more on the step | Dropped | [rows-in-their-batches](rows-in-their-batches.md) |
| Copy and compare the window's short keys by words | The sequencer 2.40 to 2.26 µs in a replay; not timed on nodes | Kept | [unfetched-counters](unfetched-counters.md) |
| One array for all slots | The sequencer 3 to 6% | Dropped: 256 MiB in one piece | [unfetched-counters](unfetched-counters.md) |
| Prefetch a proposal's bytes; larger groups; prefetch for each run | None | Dropped | [unfetched-counters](unfetched-counters.md) |
| Counters as numbers, keys as words, fixed-width runs, and the leader's links in groups | The leader's `core` 6.6-7.8 to 5.4-5.7 µs on the rig; the sequencer 1.77 to 1.55 in a replay | Kept | [step-cost](step-cost.md) |
| The batch's reader keeps names as words and counters as numbers | A follower's apply 0.90 times | Kept | [step-cost](step-cost.md) |
| Proposals in arrays that are used again; packing keeps its arrays | 2,300 B less garbage on the leader, by counting | Kept | [step-cost](step-cost.md) |
| Proposals' matches of 7 bytes | Packing 2.1 to 1.95 µs, for 1 byte | Kept | [step-cost](step-cost.md) |
| Encode a group's runs together; touch a proposal ahead; groups of 8 | None | Dropped | [step-cost](step-cost.md) |
| A core for the leader's `core` alone | 7% of that thread; the others waited half as long again | Not built | [step-cost](step-cost.md) |
| A helper encodes within a long step | Up to 18% of a full step | Not built | [step-cost](step-cost.md) |
| Sequence each proposal as it arrives | About 0.15 ms | Not built | [step-cost](step-cost.md) |
| Far nodes learn of commits from their neighbours | 10 to 20 ms for far banks | Not built | [step-cost](step-cost.md) |

## Replication and links

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Balances under small keys, as absolute values | 2,737 to 83 bytes a transfer, and a follower's 34.6 to 10.6 µs | Kept | [bytes-shipped](bytes-shipped.md) |
| Patches to whole records | 69 bytes, but 56.0 µs on a follower | Dropped | [bytes-shipped](bytes-shipped.md) |
| Envelopes and short codes in a batch | 574 to 481 bytes, but only 308 to 285 packed | Kept | [batch-format](batch-format.md) |
| Pack entries with LZ4 | Halves the bytes, for 0.75 µs | Replaced by Zstandard | [fan-out](fan-out.md) |
| Zstandard at level 1 | 271 to 222 bytes, for a quarter of a µs on a replica | Kept | [packing](packing.md) |
| Pack an entry once, for all followers and the log | Ended a collapse to about 75,000 a second; 148,000 afterwards, on fewer accounts | Kept | [market-close](market-close.md) |
| Entries with matches of 5 bytes | Packing 2.9 to 2.1 ns a byte | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Entries at level -1 | The leader's 17.4 µs stayed, and the log grew 11% | Dropped | [cheaper-messages](cheaper-messages.md) |
| Proposals at level -1 | Packing 4.8 to 2.3 ns a byte. LZ4 in Java took 4.6, and one stream for all 4.7 | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Leave small proposals uncompressed | The leader 20.2 to 19.7 µs, and executors 7.6 to 6.8 | Kept | [cheaper-messages](cheaper-messages.md) |
| Compress nothing under 8 KB | The leader 92 to 88 µs at 10,000 a second, but the log doubles at low rates | Dropped | [entry-cadence](entry-cadence.md) |
| Skip the trial compression of text | Not measured by itself; 1.4% of the leader's samples | Kept | [cheaper-messages](cheaper-messages.md) |
| Compress small entries on `core` | The leader 25.6 to 21.7 µs at 35,000 a second | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Force the packer's thread on at 90,000 a second | Excess p50 10.9 to 10.2 and 11.8 to 10.8 ms, for 8–18% of a core. The p99 did not clearly move | Dropped | [headroom](headroom.md) |
| Give the packer only entries above 24 KB | None | Dropped | [headroom](headroom.md) |
| Two copies to the deciding region | A commit's p99: 27.0 to 22.2 ms | Kept | [fan-out](fan-out.md) |
| Serve the far region through the deciding one | The leader's bytes: 1,165 to 861 | Replaced by hubs | [fan-out](fan-out.md) |
| One copy from the leader, to hubs in turn | 874 to 301 bytes, and 127,000 to 138,000 a second, for a hop of 4.5 ms | Kept for sparse entries and a full link | [routes](routes.md) |
| No hubs at all (`-Dtidemark.hubs=false`) | About 0.7 ms sooner on long links, for 723 bytes in place of 244. None at 90,000 a second | Off by default | [packing](packing.md) |
| Straight copies to the deciding voters, and batches to the rest | Excess 17.5; 47 to 13.5; 43 ms at 90,000 a second | Kept | [packets-at-the-peak](packets-at-the-peak.md), [entry-cadence](entry-cadence.md) |
| End straight copies when commits queue for 6 or 12 ms | A trap: the leader never went back | Replaced by four commits that are 32 ms late | [packets-at-the-peak](packets-at-the-peak.md) |
| Straight copies, and each entry to the rest too | Worse: excess 17; 52 to 22; 70 ms at 160,000 a second | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| One straight copy and one through a hub | Worse: excess 17; 52 to 22; 83 ms | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Two copies, with the eastern relay feeding a central node | None. The tunnel fell from 79% to 74% | Dropped | [slowest-percent](slowest-percent.md) |
| A chain of relays | Worse: excess 18; 45 to 24; 59 ms at an MTU of 1,500 | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Serve the west from the deciding voters | With slow long links, the simulated median went from under 15 ms to 5 s | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Send an overdue message again by another path | With a paused hub, a simulated p99 of 1,048 to 15.6 ms | Kept | [routes](routes.md) |
| A margin of 12 ms for lateness, in place of 40 | 26 ms against 54 past a paused hub, but jitter caused repeats | Dropped | [routes](routes.md) |
| Drop a hub that is half as quick as the other | 457 to 57 ms for one slow link, but a p99 of 3.5 s against 0.2 when both are full | Dropped | [routes](routes.md) |
| Ration repeats, and put up with the leader's own full link | 20.8 to 9.5 copies, and then 1.06 | Kept. A fixed budget of 8 MiB collapsed | [routes](routes.md) |
| Karn's rule, and slow restarts of a follower's window | 12.9 to 2.5 copies on a very slow link | Kept | [long-links](long-links.md) |
| Ration a follower's catch-up, and shorten direct copies after a repair | The longest wait at an old leader's return: 8,000 to 208 ms | Kept | [slowest-percent](slowest-percent.md) |
| Copy a checkpoint from several sources at once | Replicas' files never match | Not built | [checkpoint-transfer](checkpoint-transfer.md) |
| Unspaced entries, and up to three answers for each proposal | Far worse: the east's median 65–250 ms against 42 | Dropped | [one-write-path](one-write-path.md) |
| Answers ride on watermarks, with resends after 100 ms and entries 1 ms apart | That median to 43–57 ms | Kept | [one-write-path](one-write-path.md) |
| Space proposals 1 ms apart in place of 0.25 | 14,500 to 3,800 a second, and excess 28; 112 to 19; 52 ms | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Proposals and entries 2 or 4 ms apart | `core` 60% to 54% and 52% busy; excess p50 17.5 to 17.5 and 20 ms | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Entries 1.4 ms apart | The leader 16.8 to 16.5 µs, and the wait for an entry 0.26 to 0.42 ms | Dropped | [cheaper-messages](cheaper-messages.md) |
| Entries 0.65 ms apart in place of 1 | Excess 5.06; 11.5 to 4.51; 10.4 ms, for 1.2 µs of the leader | Kept. That page did not run it on separate machines | [cheaper-messages](cheaper-messages.md) |
| An entry leaves when it is full enough | The east's wait for an entry: 0.51 to 0.28 ms | Kept | [cheaper-messages](cheaper-messages.md) |
| Batches to the other followers every 3.5 ms | A follower 7.1 to 6.6 µs, but reads lag more | Dropped | [cheaper-messages](cheaper-messages.md) |
| Answers before sequencing, batches 4 ms apart, and no wake-up after an unhurried sync | Worse: excess p50 5.9 to 6.5 ms | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| `core` owns the sockets | Not measured by itself | Kept | [entry-cadence](entry-cadence.md) |
| The leader polls, and no message wakes it | 100 to 93 µs at 10,000 a second. Waking again took excess p50 from 7.4 to 6.7 ms | Dropped | [entry-cadence](entry-cadence.md), [packets-at-the-peak](packets-at-the-peak.md) |
| A thread that always owns the proposals' sockets | At 150,000 a second, excess 46; 137 to 37; 128 ms | Replaced by the next row | [packets-at-the-peak](packets-at-the-peak.md) |
| A busy `core` gives its step to a second thread | At 160,000 a second, excess 31; 113 to 24; 76 ms with followers doing so. None at 90,000 | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Two threads all the time | Worse: the leader 19.8 to 26.1 µs at 40,000 a second | Dropped | [packets-at-the-peak](packets-at-the-peak.md) |
| Take helpers by the stepping thread's load alone | The leader takes 20.2 µs on one thread and 27 on three | Kept | [cheaper-messages](cheaper-messages.md) |
| A step applies 64 KiB in place of 1 MiB | Excess 24; 76 to 20; 59 ms at 160,000 a second | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Skip the step in a turn that only sent | Not measured by itself. A follower's steps: 1,900 to 700 a second | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Each thread writes to the socket itself | A proposal arrives in 0.17 ms, from 0.49. With other changes, the leader 20.2 to 17.6 µs, partly the machine | Kept | [cheaper-messages](cheaper-messages.md) |
| Eight messages in a row on each stream | The leader's 17.4 µs stayed | Dropped | [cheaper-messages](cheaper-messages.md) |
| Several streams for small messages, and two copies under loss | At 1% loss, excess p99 117 to 75 ms on a busy machine. A later, quiet run had 32 | Kept | [slowest-percent](slowest-percent.md) |
| CUBIC or Reno in place of BBR | Excess p99 131 to 59 ms with CUBIC at 125,000 a second. Reno alone collapses under much loss | Replaced by the next row | [slowest-percent](slowest-percent.md), [long-links](long-links.md) |
| Take the stream whose window has room, of 8 Reno and 4 BBR | Bare TCP's p99: 109 to 4.1 ms. No gain in the product's p99 was shown | Kept | [long-links](long-links.md) |
| Neighbours fill each other's gaps | A simulated p99 of 78.8 to 43.5 ms, over a floor of 40 | Kept | [long-links](long-links.md) |
| Lift the budget for repeats, or batch flushes, on long links | None shown: p99 85–147 ms against 109–173 | Dropped | [timing-the-rebuild](timing-the-rebuild.md) |
| Count a watermark's 5 ms only from an announcement | On 5 simulated seeds of 40, a median commit of 48 to 42 ms | Kept | [backlog-seeds](backlog-seeds.md) |
| Relay a region's watermark, or let it ride on the next entry | About 0.7 µs each, for a longer median | Not built | [cheaper-messages](cheaper-messages.md) |
| UDP; parity packets | No figure | Not built | [slowest-percent](slowest-percent.md), [long-links](long-links.md) |
| The packer always on at 90,000 a second | Between nodes 4.2 to 3.4 ms on a quiet machine, and 7.7 to 4.5 on a busy one, for a fifth of a core. As kept, excess p50 5.7 to 4.9 ms in eleven pairs | Kept, for entries of 48 transactions or more; by bytes it made contended 10% dearer (reverses two Dropped rows of headroom) | [commit-path](commit-path.md), [own-gains](own-gains.md) |
| Tell the watermark before the next entry | Its wait on a full thread 2.06 to 0.55 ms. None at 40,000. None in eleven pairs at 90,000 | Kept | [commit-path](commit-path.md), [own-gains](own-gains.md) |
| Pass over a stream whose pace holds bytes back | A link's p99 at 1% loss: 24-164 to 21-35 ms | Kept | [commit-path](commit-path.md) |
| Ask the kernel before each entry, and nothing else | None | Kept only with the row above | [commit-path](commit-path.md) |
| Entries 0.2 or 0.4 ms apart | None, for 6-8% of a core | Dropped | [commit-path](commit-path.md) |
| Entries 3 ms apart at 140,000 | Follower none; leader 149 to 114% of a core; excess p50 10.6 to 16.2 | Dropped | [commit-path](commit-path.md) |
| Entries at level -1 under load | 0.3 µs on the leader and 0.2 on a follower, for 12% more bytes | Dropped | [commit-path](commit-path.md) |
| Tell a proposer only the watermarks that settle its writes | None at 40,000 and 90,000 | Dropped (commit and revert) | [commit-path](commit-path.md) |
| Acknowledge before applying; a leader that never sleeps; O_DSYNC; an 8 GiB heap; tree and collector in the idle class | None | Dropped | [commit-path](commit-path.md) |
| Simply send entries twice to a lone voter on a lossy link | Emulator: excess 14.6; 126 to 8.7; 75 ms. Real TCP: worse, p90 6 to 14 ms | Replaced by the next row | [lossy-links](lossy-links.md) |
| The second copy takes another stream, and only one with room | Real TCP, links alone, 64 ms and 0.05%: p99 67 to 4 ms. Nothing for seven nodes | Kept | [lossy-links](lossy-links.md) |

## Log

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Reuse trimmed segments | A sync's median: 0.38–0.54 to 0.17–0.24 ms | Kept | [log-and-sync](log-and-sync.md) |
| Direct I/O | A synced 48 KiB append: 0.43–0.59 to 0.27–0.34 ms | Kept | [market-close](market-close.md) |
| Fill the next segment with zeros | A bare sync: 0.56 to 0.31 ms. It took an eighth of the disk under `kv` | Kept, unless syncs average 128 KiB or more | [entry-cadence](entry-cadence.md), [log-and-sync](log-and-sync.md) |
| Write a backlog in one request of up to 4 MiB | On a slowed disk, excess p99 11,944 to 71 ms | Kept | [disk-stalls](disk-stalls.md) |
| Nodes that no commit waits for sync seldom | The writer: 17 to 5 µs at 10,000 a second. Every 8 ms in place of 5: 1.2 to 0.9 µs at 40,000 | Kept | [entry-cadence](entry-cadence.md), [cheaper-messages](cheaper-messages.md) |
| Close each segment at a random length | Not measured by itself | Kept | [packets-at-the-peak](packets-at-the-peak.md) |
| Wake the writer before an entry is applied | Not measured | Kept | [long-links](long-links.md) |
| Leave large values in the log, with a pointer in the row | No figure. Called the real cure for `kv` | Not built | [large-value-cache](large-value-cache.md), [after-the-log](after-the-log.md) |

## Drain and flush

This includes compaction, history, and the record's files and index.

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| History as undo records in runs | 6.58 µs, against 10.99 for versioned keys and 5.35 for no history | Kept | [history](history.md) |
| History as snapshots and replay | 5.71 µs, but 410–460 ms to open a version | Dropped | [history](history.md) |
| Tune the first drain: packed sorts, a second thread, insert hints, one array | All work after a commit: 19.5 to 12–13 µs | Replaced by sorted layers | [engine-layout](engine-layout.md) |
| Sorted layers in place of memtables | 12.7 to 6.3 µs | Kept, now as one hash table | [sorted-layers](sorted-layers.md) |
| Leave long values in their batch | None: the drain 2.9 to 3.1 µs | Dropped | [sorted-layers](sorted-layers.md) |
| Pieces of 4, 8 or 16 MiB | None: 5.5, 5.4 and 5.3 µs | Dropped | [sorted-layers](sorted-layers.md) |
| Drains of 1,500 transactions, to fit the cache | Worse: 3.20 to 3.95 µs | Dropped | [one-sort](one-sort.md) |
| Sort only the bits in which keys differ | The drain 3.48 to 3.04 µs | Kept | [replica-cost](replica-cost.md) |
| Hash a request's key without garbage, and each drained key once | The drain 3.34 to 3.18 µs, and about 0.1 more | Kept | [replica-cost](replica-cost.md) |
| Read and write numbers eight bytes at once | Worse: 3.59 to 3.81 µs | Dropped | [replica-cost](replica-cost.md) |
| Merge by offset-value codes | Samples in merging rows: 296 to 194. Remembering shared prefixes gave 319 | Kept | [engine-shortcuts](engine-shortcuts.md) |
| Group by hash, and sort once for each flush | 0.5–1 µs in a replay, and none on real nodes | Kept | [one-sort](one-sort.md) |
| Reuse the buffers' huge pages | Fresh ones cost 0.75 µs | Kept | [one-sort](one-sort.md) |
| One row for each key in a buffer | None alone: 4.99 to 5.01 µs | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| Table files from Java, with tighter loops and native LZ4 | 5.01 to 4.24 µs. With LZ4 in Java and nothing else, 4.97 to 5.21 | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| Decode requests' rows in place, names by words, and priors on demand | 441 to 379 ns, and in a second step 385 to 306 | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| Keep the decoder's position in a local variable | None, twice: 306 to 308 ns | Dropped | [one-row-for-each-key](one-row-for-each-key.md), [after-the-log](after-the-log.md) |
| Prefetch batches, chains and long values in the drain | 2.91 to 2.80 µs in a replay, and none on a node | Dropped | [after-the-log](after-the-log.md) |
| Raw addresses in place of checked segments | The flush 2.23 to 2.00 µs, but a process could crash | Dropped | [one-row-for-each-key](one-row-for-each-key.md) |
| Copy a busy counter's states in one loop | 277 to 268 ns | Dropped | [one-row-for-each-key](one-row-for-each-key.md) |
| Second threads for the drain and the flush | A replay's 272,000 to 330,000 a second, with no time saved | Kept | [after-the-log](after-the-log.md) |
| Faster LZ4, or none | From a loss to 1 µs saved, for 9% to a third more disk | Dropped three times | [engine-layout](engine-layout.md), [sorted-layers](sorted-layers.md), [one-sort](one-sort.md) |
| Direct I/O for flushes and compactions | Not measured by itself. Fresh pages were 47% of the flush | Kept | [market-close](market-close.md) |
| Pace flushes, and delete in steps | A probe's worst sync beside deletes: 227–229 to 22–27 ms | Kept | [disk-stalls](disk-stalls.md) |
| Replicas flush in turn | Worse on one machine: excess 7.5; 17.2 to 8.7; 25.8 ms | Dropped. Not tried on separate machines | [after-the-log](after-the-log.md) |
| Let 24 files of small keys gather | Compaction 2.41 to 1.44 µs, but runs 27.8 to 29.5, and scans lost a fifth | Dropped | [replica-cost](replica-cost.md) |
| Let 20 files gather in a rush, with levels four times apart | Rows read for one written: 7.8 to 4.0 | Kept | [after-the-log](after-the-log.md) |
| Tiers for counters | 3.6 rows read for one written, but deletes must go by range | Dropped | [after-the-log](after-the-log.md) |
| Merge undated request IDs into fewer runs | A look-up took 3.5 µs in two runs, where an executor took 38–43 for an ID in about 19. But merging is already 7 µs an ID on every replica | Dropped | [request-ids](request-ids.md) |
| Tiers for request IDs | 10.4 to 3.3 s of compaction in 12 million transactions | Kept | [sorted-layers](sorted-layers.md) |
| Late dated IDs in a file of their own | Their compaction in a replay: 1,526 to 641 ms | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| Let 16 files of remembered keys gather | 1,568 to 322 ms, of which up to a third is only put off | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| No delete for a key that came and went in one buffer | 6,547 to 6,133 ms | Kept | [one-row-for-each-key](one-row-for-each-key.md) |
| The record in segments that are never merged | Compaction 4.13 to 1.36 µs, and the flush 2.72 to 3.46 | Replaced by files | [periods](periods.md) |
| The log itself as the record | 0.45–0.66 µs to write against 2.2, but 65–69 µs to list a row against 4.5–11.5 | Dropped | [periods](periods.md) |
| The record as the leader's packed bytes | Well under 1 µs. The whole record cost 1.4 | Not built | [record-written-once](record-written-once.md) |
| The record in files of its own | 0.9 µs in those threads, and none for the whole node | Kept | [record-files](record-files.md) |
| Append the record in parts of 256 KiB | Its build was worse: 8.64; 7.25; 8.55 to 9.39; 7.80; 8.58 µs | Only under a backlog | [one-row-for-each-key](one-row-for-each-key.md) |
| The indexer appends postings and sorts once | 2.76 to 1.22 µs | Kept | [after-the-log](after-the-log.md) |
| The indexer catches up without reading the engine | Not measured by itself. It had taken 9–10 µs and never caught up | Kept | [after-the-log](after-the-log.md) |
| The indexer always reads the record's files | Worse: 1.39 to 1.57 µs | Only to catch up | [record-files](record-files.md) |
| Larger index runs, merged 32 at a time, in 64 parts | None proved: 1.3–1.4 to 1.2–1.4 µs | Kept | [record-files](record-files.md) |
| The receipts' tree: one digest a row, fewer heads, and one pass shared with the index | 1.7–1.8 to 1.2 µs | Kept | [receipts](receipts.md) |
| Copy the state to the archive gently | With other changes, `--full`'s excess p99 from 60 to 10.0–10.8 ms | Kept | [record-files](record-files.md) |
| Change counters in place, with the window as their history | 2 µs, but the engine would hold what can be undone | Not built. A [later prototype](unfetched-counters.md) gained 0.36 | [one-row-for-each-key](one-row-for-each-key.md) |
| The drain reads the window's decoded writes; history in commit order; history as differences | 0.45, 0.45 and 0.3 µs | Not built | [one-row-for-each-key](one-row-for-each-key.md) |
| Record rows stay in their batch, whose list the index and the tree share | The indexer 1.4 to 0.97 µs on the rig, with the next row. By itself, a follower 1.5 to 1.9 µs less in two quiet pairs | Kept | [rows-in-their-batches](rows-in-their-batches.md), [own-gains](own-gains.md) |
| The indexer finds a row's table by one word, and locks once for a batch | 0.87 to 0.79 µs | Kept | [rows-in-their-batches](rows-in-their-batches.md) |
| Scan the applications' table only after a change | 1.4 ms a scan, ten times a second | Kept | [rows-in-their-batches](rows-in-their-batches.md) |
| Append the record straight from the batches | Worse: the drain 2.60 to 2.78 µs | Dropped | [rows-in-their-batches](rows-in-their-batches.md) |
| Flat tables of request IDs, in the window and for the flush | Knock-out of the drain's part: 2.60 to 2.52 µs | Not built | [rows-in-their-batches](rows-in-their-batches.md) |
| Prefetch an ID's filters, or the rows for index and tree | None | Dropped | [rows-in-their-batches](rows-in-their-batches.md) |
| CRC-32C in Java for the index's short keys | Worse: 0.87 to 0.93 µs | Dropped | [rows-in-their-batches](rows-in-their-batches.md) |
| A busy node leaves the tree to the others | 0.8 to 1.0 µs, but it could give no receipts | Not built | [rows-in-their-batches](rows-in-their-batches.md) |
| The ledger's keys without strings | About 1% of a run | Dropped | [rows-in-their-batches](rows-in-their-batches.md) |
| Counters in place with a ring, from the drain to the flush | A prototype with no readers: drain and flush 2.49 to 2.13 µs | Dropped | [unfetched-counters](unfetched-counters.md) |
| Write buffers of 512 MiB | Scaled replay: flush 2.02 to 1.73 µs, compaction 1.72 to 1.09. An overloaded rig's flush 2.7 to 1.7 µs | Kept | [write-buffer-size](write-buffer-size.md), [own-gains](own-gains.md) |
| Merge tables in Java, through RocksDB's compaction service | A row 0.52 to 0.21 µs | Deleted in 0.6.0, for three bugs | [own-merges](own-merges.md) |
| The drain and the flush in short turns | Excess p99 13.3 to 12.7 ms, the mean of four runs, with turns of 2 ms. The drain's turns of 4 ms showed none in eleven pairs | The flush's kept, and the drain's deleted | [even-work](even-work.md), [own-gains](own-gains.md) |
| Pause all work after the commit, as a ceiling | Excess 5.5; 15.7 to 4.9; 12.8 ms | Only a probe | [even-work](even-work.md) |
| No proactive collections | None: as many cycles | Dropped | [even-work](even-work.md) |
| G1 with a goal of 10 ms | Worse: excess p99 13 to 26 ms | Dropped | [even-work](even-work.md) |
| The usual limits for inlining, on the rig | A follower 28.6-29.6 to 27.1 µs beside its compiler, in one run | Not taken: it slows recovery | [even-work](even-work.md) |
| Lend the indexer its arrays | 0.92 to 0.83 µs, and half its garbage | Kept | [engine-cost](engine-cost.md) |
| A jar's indexer gets many rows at a time | 42 to 0.9 µs a row | Kept | [engine-cost](engine-cost.md) |
| Sort a finished file's rows by counting | 0.26 to 0.11 µs | Kept | [engine-cost](engine-cost.md) |
| Make the salts of 64 leaves at once | The tree 0.74 to 0.70 µs | Kept | [engine-cost](engine-cost.md) |
| The archive stores a round of up to 20 chunks while the last is read back | 33,000 to 110,000 a second before, and all of 200,000 after, behind delays of 20 to 100 ms | Kept | [distant-buckets](distant-buckets.md) |
| Wake the feeds once a round | None shown on whole nodes; 8.4 to 7.8 µs for feeds and port in one noisy pair. By itself, about 0.25 µs of `feed` | Kept | [cost-of-everything-on](cost-of-everything-on.md), [own-gains](own-gains.md) |
| Move feeds off the leader | A leader at 50,000 a second takes 2 to 5 µs less | Kept | [cost-of-everything-on](cost-of-everything-on.md), [own-gains](own-gains.md) |
| Fetch events' rows ahead; join their JSON without a copy | None | Dropped | [cost-of-everything-on](cost-of-everything-on.md) |

## Engine and caches

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Uncommitted state stays in memory | No alternative was built. 60,000 versions are undone in under 1 ms | Kept | [two-tier-store](two-tier-store.md), [window](window.md) |
| The window as an immutable tree | Sequencing 9.0–9.8 µs, against 1.0–1.2 for chains | Dropped | [window](window.md) |
| The window in chunks of 512 KiB | The collector: 75–115 to 43–69 ms for 200,000 transfers | Kept | [window](window.md) |
| Readers skip generations that the engine has | None beyond noise | Kept | [window](window.md) |
| A Bloom filter before each generation | Not measured by itself. Probing was 40% of the executors under a backlog | Kept | [market-close](market-close.md) |
| Keys with one hash share a chain | Applying: 1.17 to 1.06 µs | Kept | [replica-cost](replica-cost.md) |
| A hot cache of small values | Not measured by itself. A cached RocksDB get costs 5 µs | Kept | [engine-layout](engine-layout.md) |
| A denser hot cache, read without a lock | On crowded data, executors 42.2–46.0 to 15.3–16.4 µs. The drain rose from 3.5–4.0 to 4.4–4.5 | Kept | [dense-hot-cache](dense-hot-cache.md) |
| Search a bucket four entries at a time | 260–306 to 108–116 ns | Kept | [dense-hot-cache](dense-hot-cache.md) |
| Read cold counters in large batches on the leader | A quarter at best | Not built | [dense-hot-cache](dense-hot-cache.md) |
| The survey on its own thread, and whole filters for new files | Together, RocksDB's gets from 51 to about 31 µs, and no higher rate | Kept | [cold-data](cold-data.md) |
| Read a compaction's new file before it is used | Excess p99 284 to 18 ms, on cold data | Kept | [cold-data](cold-data.md) |
| Direct reads | Worse: a get of the past from 0.1 to 2 ms | Dropped | [engine-layout](engine-layout.md) |
| Separate large values from their keys | Written: 1,690 to 864 B | Kept. For payments it cut scans from 805,000 to 213,000 a second, and was dropped | [engine-layout](engine-layout.md) |
| A cache of large values by key | `kv`, a follower: 242, 208, 232 to 189, 177, 171 µs | Kept | [large-value-cache](large-value-cache.md) |
| Scans remember gaps of deleted rows | A queue's head after 500,000 deletes: 121 to 0.18 ms | Kept | [deleted-rows](deleted-rows.md) |
| Blocks of 1 KiB in a layer; short rows through one array | A short scan 91 to 28 µs; a long one 384 to 312 ns a row | Kept | [replica-cost](replica-cost.md) |
| Undo runs in tiers by age, and packed pages | 234,000 to 443,000 keys a second, but an old get 185 to 586 µs | Kept | [long-scans](long-scans.md) |
| Undo blocks end at a key and a sequence number | A key's million changes: 45.5 to 0.28 s | Kept | [replaced-values](replaced-values.md) |
| Long scans bypass the block cache | Not measured by itself | Kept | [long-scans](long-scans.md) |
| More auditors' threads while they wait for the disk | Gets: 12 MB/s on two threads, and 56 on twelve | Kept | [cold-audits](cold-audits.md) |
| Read three pages ahead for a far auditor | 14 to 35 MB/s, which overstates it | Kept | [cold-audits](cold-audits.md) |
| Advise files of values as random | Three scans: 433 to 111 MB/s with an ample page cache, and 122 to 100 with a small one | Dropped | [cold-audits](cold-audits.md) |
| Filters of owners for groups of segments | A quiet owner's rows on the thirtieth day: 47,367 to 241 µs | Kept | [aged-store](aged-store.md) |
| Merge undated request IDs by slices | File reads for a new ID after three days: 21 to 2.7 | Kept | [aged-store](aged-store.md) |
| An index of the record by account | A statement before 3 million later payments: 17,185 to 6–30 ms | Kept | [record-index](record-index.md) |
| Read the whole state in pieces, on several threads | Digests, backups and exports about twice as fast | Kept | [whole-state-in-pieces](whole-state-in-pieces.md) |
| Map the record's files or the undated filter | Saves system calls, but a bad or stalled disk would stop the JVM | Not built | [record-files](record-files.md), [undated-filter](undated-filter.md) |
| With those, a first level of two buffers in a rush, and levels three times apart | Design size at 1/32: 10.3 to 5.7 rows compacted for a transaction (7.6 by the buffers alone) | Kept | [write-buffer-size](write-buffer-size.md) |
| A larger first level for LARGE | 8.7 to 2.7 µs a rewrite of 200 B, but 2.4 to 4.2 for values stored apart | Dropped | [write-buffer-size](write-buffer-size.md) |
| Two stages of merges for counters | About 1 µs at the design size, by arithmetic | Not built | [write-buffer-size](write-buffer-size.md) |
| Remember absent large keys | Look-ups in RocksDB halved: 0.9 µs a write of contended traffic, by profile | Kept | [other-traffic](other-traffic.md) |
| Merge an open record file's new owners in | 0.6 µs a write with many statements, by profile | Kept | [other-traffic](other-traffic.md) |
| Write a large value once, into the engine's own files, and let the history point to it | kv: about 15,000 to nearly 24,000 a second on one disk, in one quiet pair | Kept | [value-files](value-files.md) |
| Queue only appended rows for the index and the tree | Not measured by itself | Kept | [value-files](value-files.md) |
| The flush takes a prior's place from the drain | 26% to 15% of the flush's samples | Kept | [value-files](value-files.md) |
| Leave values in the log | 4.7 to 2.1 KB written a call, by arithmetic | Not built | [value-files](value-files.md) |
| Read a lagging follower's log eight messages at a time, one read ahead | The leader's reader 1.57 to 0.79 µs; the simulator's slow disk gives the whole ration | Kept | [back-at-full-size](back-at-full-size.md) |
| Catch up from a neighbour | About 0.3 cores and 45 MB/s of the leader | Not built | [back-at-full-size](back-at-full-size.md) |
| Survey on three threads, into a cache that has grown while empty | 170 to 26-37 s | Kept | [back-at-full-size](back-at-full-size.md) |
| Rebuild the index on four threads | 92 to 56 s on three cores that also surveyed | Kept | [back-at-full-size](back-at-full-size.md) |
| Copy the index with the state | No figure | Not built | [back-at-full-size](back-at-full-size.md) |
| Begin the tree by the record's size | Moves 5 µs a transaction out of the first peak; not timed after | Kept | [back-at-full-size](back-at-full-size.md) |
| Read the books in six ranges | 60 to 30 s on three shared cores | Kept | [back-at-full-size](back-at-full-size.md) |
| Read neighbouring record rows at once; estimate from 128 files | 101M rows: about 145 to 21 s | Kept | [whole-state-in-pieces](whole-state-in-pieces.md) |
| Hash a comparison's next part ahead | Not measured | Kept | [whole-state-in-pieces](whole-state-in-pieces.md) |
| Tell a few sessions the true lag, so that a returning node compiles its client path | No figure | Not built | [back-at-full-size](back-at-full-size.md) |
| The survey waits while a node applies a backlog | 10 to 20 of 105 s of processor time move to after the backlog | Kept | [back-at-full-size](back-at-full-size.md) |
| The tree skips a backlog | 0.85 µs saved | Kept | [back-at-full-size](back-at-full-size.md) |
| The index's rebuild waits too | Frees 10 s more, but the index is done after 41 to 50 s, against 33 to 41 | Dropped | [back-at-full-size](back-at-full-size.md) |
| Digests read and merge the tables in Java | RocksDB's iterator is 45% of the scanners' time | Not built | [whole-state-in-pieces](whole-state-in-pieces.md) |

## JVM and scheduling

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| Touch the heap before the load | Not measured by itself. A first touch of 512 MiB takes 1.4–2.0 s | Kept, after the start | [market-close](market-close.md), [start-up](start-up.md) |
| Move ZGC's heap onto huge pages | 4–5% of the work | Kept | [jvm-options](jvm-options.md) |
| Huge pages for `malloc` | A replay's user time: 28.9 and 28.7 to 25.0 and 25.2 s | Kept | [replica-cost](replica-cost.md) |
| glibc keeps freed memory | None, for about 130 MiB | Dropped | [replica-cost](replica-cost.md) |
| `malloc_trim` every second | Each took 170–210 ms under the arenas' locks | Dropped | [cold-data](cold-data.md) |
| G1 | The leader 29.4 to 26.3 µs, with pauses of 8–20 ms every second. Level in the store alone | Dropped for large nodes, after several tries | [followers-at-peak](followers-at-peak.md), [jvm-options](jvm-options.md), [replica-cost](replica-cost.md) |
| G1 in a small heap | The collector 93% to 16% of a core | Kept under 4 GiB | [cold-data](cold-data.md) |
| Generational Shenandoah | Worse: the store 27.6 to 32.7 µs. Other runs collapsed or did not finish | Dropped, after several tries | [replica-cost](replica-cost.md), [client-threads](client-threads.md), [jvm-options](jvm-options.md) |
| Keep objects young for 14 cycles | Worse: the collector 1.9 to 2.7 µs | Dropped | [replica-cost](replica-cost.md) |
| Compact object headers | 8% less garbage, and no less time | Kept | [executor-cost](executor-cost.md) |
| Prefetch further ahead of allocation | None: 10.3 to 10.1 µs | Dropped | [front-beat](front-beat.md) |
| No uncommon traps (`PerMethodTrapLimit=0`) | 17 methods discarded in place of about 150, and a longest wait of 3.3 to 2.3 s that the host may explain. Costs 7% all day | Off by default | [jvm-options](jvm-options.md), [failover](failover.md) |
| `PerMethodTrapLimit=1` | None: 150 methods were still discarded | Dropped | [jvm-options](jvm-options.md) |
| No profile of branches | Worse: 49.1 to 52.5 µs | Dropped | [jvm-options](jvm-options.md) |
| Less inlining, and the optimising compiler at nice 7 | Together, recovery 2.24 s to 1.43 and 1.54, for about 1% of the work | Kept | [jvm-options](jvm-options.md) |
| The usual inlining | The drain and flush 4.24 to 3.91 µs. None in the sequencer | Dropped | [one-row-for-each-key](one-row-for-each-key.md), [sequencer-cost](sequencer-cost.md) |
| The compiler at normal priority, for cold nodes on two cores | 33,500–41,300 to 55,600 commits in the first 30 s, and fewer in the next 20 | Dropped | [contention-on-real-nodes](contention-on-real-nodes.md) |
| No checks in Netty, with more prefetching and no unrolling | 117.9 to 116.6 µs | Dropped | [jvm-options](jvm-options.md) |
| Initialize consensus's classes at the start | Not measured by itself | Kept | [jvm-options](jvm-options.md) |
| Ahead-of-time caches | A start: 2.5 to 1.85–1.88 s. Making them spoils a benchmark's first minute | Kept | [start-up](start-up.md) |
| Profiles in that cache, from a training with failures | No figure | Not built | [jvm-options](jvm-options.md) |
| Scheduler slices of 0.3 ms for the write path | The east's p99: 55 to 51 ms | Kept | [slowest-percent](slowest-percent.md) |
| Executors at nice 7 | Waits of 4–12 s on followers that were warming up | Dropped | [shipped-runs](shipped-runs.md) |
| `SCHED_BATCH`, nice 7 or other slices for the drain and the flush | None: `core` waited 10.0–11.8% of the time, against 11.3 | Dropped | [after-the-log](after-the-log.md) |
| Background threads in the idle class | Excess 37; 119 to 24; 68 ms at 170,000 a second. None at 90,000. At 190,000 the drain fell behind | Kept, while cores are left and the drain keeps up | [idle-class](idle-class.md) |
| Background threads at nice 10, or on four cores of their own | Excess 26; 79 and 24; 112 ms in the same run | Dropped | [idle-class](idle-class.md) |
| The compiler in the idle class | After an election it waited longer than it ran | Dropped | [idle-class](idle-class.md) |
| `core`, the packer and the log's writer at nice -10 | Excess 15.5; 40 to 14.1; 38 ms at 90,000 a second | Kept | [idle-class](idle-class.md) |
| Pin `core` to one processor | The leader 20.2 to 17.4 µs, but p99 between nodes 8.5 to 10.4 ms | Dropped | [cheaper-messages](cheaper-messages.md) |
| The port and executors at nice -5 | p99 51 to 39 ms on one crowded node | Dropped, as was nice 5 for the drain and flushes, which got no figure | [stretched-beats](stretched-beats.md) |
| Priorities by the allowed cores | The follower's stages in the slowest writes, about 10 to 7.8 ms in one run; none within another. In eleven pairs, p99 at 150,000 from 36 to 26 ms | Kept | [commit-path](commit-path.md), [own-gains](own-gains.md) |
| Spin on every core of a virtual machine, so that none sleeps | Worse: a median wait of 57-87 to 84-119 ms | Dropped | [where-the-time-goes](where-the-time-goes.md) |
| Pin the leader's sequencer, keep a core free for it, or give it nice -20 | None: 188,000, 184,000 and 200,000 a second, against 190,000 to 197,000 | Dropped | [overload](overload.md) |

## Failover and overload

Few changes to failover were timed by themselves, so many rows give the sign in a trace.

| Idea | Gain | Outcome | Page |
| --- | --- | --- | --- |
| A session with every node | Not measured by itself. A frozen leader costs no more than a killed one | Kept | [client-failover](client-failover.md) |
| Followers rehearse the leader's code | With two other changes, the longest wait 7.4–7.8 to 2.9 s, on other machines | Kept | [failover](failover.md) |
| Rehearse more of the leader's ways, and lost races, refusals and chores | Not measured by itself. Discards in the sequencer: 14 to 8 | Kept | [change-of-leader](change-of-leader.md), [election-backlog](election-backlog.md) |
| Rehearse the whole leader | The new leader is at full speed 0.3 s after its election | Not built | [failover-at-the-peak](failover-at-the-peak.md) |
| Check each shown signature once | Readers in an election: 46–95% of a core to under 5% | Kept | [change-of-leader](change-of-leader.md) |
| Verify only the heads that the log lacks | Not measured by itself. One takes 555–670 µs | Kept | [signed-heads](signed-heads.md) |
| Nodes remember heads | The longest check then took 0.12 s | Kept | [election-backlog](election-backlog.md) |
| Level the logs before the vote | The election: 150 to 72–114 ms | Kept | [election-backlog](election-backlog.md) |
| Skip the turns of members that do not answer | Shown only in the simulator | Kept | [election-backlog](election-backlog.md) |
| Sync the candidate's and the voters' votes at once | No figure | Not built | [failover-at-the-peak](failover-at-the-peak.md) |
| A new leader sends straight copies | Not measured by itself. Commits had taken 55–95 ms for 3 s | Kept | [election-backlog](election-backlog.md) |
| Clients keep off a leader that others have given up | Writes sent to it: 20,000 to about 150 | Kept | [failover-at-the-peak](failover-at-the-peak.md) |
| Clients sit an election out | They then gave 16,000 and 14,000 writes to the first nodes with news | Replaced: they write on | [election-backlog](election-backlog.md) |
| Spread a backlog over the near nodes | Each eastern node got half | Kept | [failover-at-the-peak](failover-at-the-peak.md) |
| No resends for slowness just after an election | 15,000 to about 1,000 with a grace of 1 s, and none with 3 s | Kept | [failover-at-the-peak](failover-at-the-peak.md), [election-backlog](election-backlog.md) |
| Serve an election's backlog in order of arrival | None at first. Once the client and the credit followed it, the largest bank's 2.6 s fell to 0.96 | Kept, for at most 3 s | [failover-at-the-peak](failover-at-the-peak.md), [election-backlog](election-backlog.md) |
| Use credit by the backlog's age, and more of it far away | The eastern and central backlogs end together. The far part was not traced | Kept | [election-backlog](election-backlog.md) |
| A follower that is far behind names no leader | The longest wait at its return: 1.7 s to under 0.4 | Kept | [failover-at-the-peak](failover-at-the-peak.md) |
| A stopping node first sends its clients away | Not measured by itself | Kept | [change-of-leader](change-of-leader.md) |
| A backlog overflows to farther followers | Excess 169; 5,726 to 69; 243 ms at 120,000 a second, with a weak follower | Kept, as far as the next region | [timing-the-rebuild](timing-the-rebuild.md), [headroom](headroom.md) |
| A detour starts with 8 writes and grows | Not measured by itself. Its one run had a longest wait of 8.1 s against 2.9, perhaps from the machines | Kept | [failover](failover.md) |
| Less credit for a session whose queue stands | The longest wait after a frozen leader: 28 to 12.7 s | Kept | [one-write-path](one-write-path.md) |
| The leader takes what followers cannot, after a failover | It is then the limit itself | Dropped | [failover](failover.md) |
| A slow leader drains and hands over | Not measured by itself. One had kept the lead for up to 72 s | Kept | [slow-leaders](slow-leaders.md) |
| Pause and hand over early on a collapsed link | A new leader after about 2 s in place of 6, and the longest wait 7.5 to 5.2 s | Kept | [collapsed-links](collapsed-links.md) |
| The old leader then relays and repeats nothing | With one other change, the longest wait 5.2 to 4.5 s | Kept | [collapsed-links](collapsed-links.md) |
| Followers say whether their proposals queue | The lead moved after 1.1 s, where it had never moved. The longest wait 10.1 to 4.0 s, in unlike runs | Kept | [collapsed-links](collapsed-links.md) |
| Step down at once on a collapsed link | Half a second, but the backlog turns Invalid | Not built | [collapsed-links](collapsed-links.md) |
| A starved node's timeouts grow with its own pauses | Simulated seeds with an election: about half to none. The median gap 2.6 to 1.8 s | Kept | [slow-leaders](slow-leaders.md) |
| A starved node takes writes while its lease lapses | Seeds of 30 with a gap over 2 s: 11 to 4 | Kept | [slow-leaders](slow-leaders.md) |
| A starved leader sends a round at each step | Within noise | Kept | [slow-leaders](slow-leaders.md) |
| A starved leader decides without its lease, and proves it later | Seeds of 150 with a gap over 2 s: 27 to 0 | Kept | [slow-leaders](slow-leaders.md) |
| A starved follower allows for one pause, not two | Restarts with a gap over 3 s: 222 to 139 of 300. That case is still open on its page | Kept | [slow-leaders](slow-leaders.md) |
| The old leader votes unasked, sequences what has come, and announces its last commit | Starved hand-overs over 2 s: 103 of 300, then 49, 16, and 0 of 1,000 | Kept | [slow-leaders](slow-leaders.md) |
| A longer lease for starved nodes; holding the pre-vote during the silence | The second saves one round trip, which would not suffice | Not built | [slow-leaders](slow-leaders.md) |
| Start no run while the window is full | Ended 2,000–8,000 repeated runs on 9 simulated seeds of 40 | Kept | [backlog-seeds](backlog-seeds.md) |
| Answer a flood only by lanes and refusals | 14,100–18,900 commits a second, mostly through the semaphore's fault | Dropped | [admission](admission.md) |
| A throttle on the leader, and holding sessions back | 113,000–129,000 a second, with others' excess p99 at 35–41 ms | Replaced by credit | [admission](admission.md) |
| Credit from the leader, and a limit by delay at each proposer | With the whole rewrite, `overload` 77,000 to 133,000 a second | Kept | [one-write-path](one-write-path.md) |
| A flood needs a quarter more than all others | `bulk`: 182,000 to 239,000 a second | Kept | [one-write-path](one-write-path.md) |
| A client's window learned from refusals | No fewer refusals: 180,696 to 202,145 | Replaced by credit | [client-failover](client-failover.md) |
| Hold conflicts' replies in two lines, losers first | The longest wait for a win: the whole run to 4.2 s | Kept | [admission](admission.md) |
| Cut a storm's window at each lost race | Others' p99 from 184 times the usual to 88 with cuts of 2%, and 2.05 with 10%, which throttles honest rewrites. Only on late losses: 16 | Replaced by the next row | [retry-storm](retry-storm.md) |
| Cut it by how busy the leader's core thread is | With cheaper checks and a lower floor, 1.24–1.27 times | Kept | [crowded-leader](crowded-leader.md) |
| Begin those cuts at 55% or 50% busy in place of 65% | None, and at 55% a fifth less of the storm's rate | Dropped | [crowded-leader](crowded-leader.md), [contention-on-real-nodes](contention-on-real-nodes.md) |
| Leave writes on the link out of the race window, and correct it once a round trip | In a model at 130 ms, a pulse's longest excess from 4,088 to 190, and then 21 ms | Kept | [far-contention](far-contention.md) |
| Average the leader's load over half a round trip | In that model, a drain of 6.4 to 4.3 s. An eighth gave up to 6.3, and a whole one 4.5 | Kept | [contention-on-real-nodes](contention-on-real-nodes.md) |
| Pace a far bank's starts across the round trip | Half the longest line, but a drain of up to 9 s | Dropped | [contention-on-real-nodes](contention-on-real-nodes.md) |
| A new leader takes its helpers at once; no node is full in an election's backlog; its oldest write is sought less often | Together, recovery at 90,000/s: timed out, 2.65, 1.75 to 2.06, 1.56, 1.56 s | Kept | [recovery-by-tenths](recovery-by-tenths.md) |
| Profile from a method's first call | A follower discards 115 methods for 190, the leader 330 for 370 | Dropped | [recovery-by-tenths](recovery-by-tenths.md) |
| Ping a silent node's neighbours at once | In the model, a lost region is left after 316 ms for 561 | Kept | [recovery-by-tenths](recovery-by-tenths.md) |
| 128 late writes on a full node | In the model, 328 to 500 of 500 answered; inconclusive on real nodes | Kept | [overload-and-non-voters](overload-and-non-voters.md) |
| Choose leaders by pauses over 4 s | In a replay, time on a host that withholds over a fifth: 17% to 9% | Kept | [steady-leaders](steady-leaders.md) |
| A node that was overloaded stays full through an election | Not timed. Its queue had grown from 12,000 to 182,000 writes | Kept | [overload](overload.md) |
| After an election a write goes where its client waits least, near or far | With the core threads' priority restored, recovery on seven machines 5.5–7.6 s to 1.2–2.3, not in turn. None on one machine | Kept | [spreading-a-backlog](spreading-a-backlog.md) |
| Clients drift back to a drawn node | In the model, even again within 20 s | Kept | [spreading-a-backlog](spreading-a-backlog.md) |
