# What testers are given

**Decided:** each new tester gets the manual, the promises drawn from it, the known bugs and the earlier testers' leads, and nothing of the authors' view of what is safe.
**Still holds:** yes.
**Superseded by:** nothing.

All testers so far were models that had not written the code. They show a find on unchanged programs, repeat it, and show that it passes with the trigger left out.

## Promises

[Guarantees](../docs/guarantees.md) has the main ones. Testers drew these from the rest of the manual at b58e6aa: [the core](promises/core.md), [the clients](promises/clients.md) and [the operator's tools](promises/operator.md).
Later testers also get the [changelog](../CHANGELOG.md), whose every line is a promise.

## Finds

Each has its page under [bugs](bugs/README.md).

| Commit | Core | Clients | Operator's tools |
| --- | --- | --- | --- |
| 9bd4e92 | 5 | 14 | 11 |
| b58e6aa | 8 | 13 | 8 |
| Just before 7b7273e, aimed at the fixes | 2 | 3 | Not tested |
| f571b86 | 5 | 7 | 10 |
| Between 0e09e60 and 54b15f1, aimed at the fixes | 7 | 4 | 3 |
| eca52f2 | 4 | 3 | 8 |
| 8de3a2a, aimed at the fixes | 2 | 3 | 3 |
| 13a4228 | 3 | 3 | 5 |
| 0b9e599 | 6 | 3 | 7 |
| 0b9e599, aimed at the fixes | 5 | 3 | 4 |
| 55806fe and e81c006, aimed at the fixes | 4 | 4, all embedded | 2 |
| e81c006 | 4 | 8, two of them the core's first again | 7 |
| 57d9843, aimed at the fixes | 2 | 4 | 0 |
| 2435b1c, aimed at the fixes | 2 | 2 | 4 |
| d93cfc0, aimed at the fixes, briefly | 0 | 1 | 0 |
| 7e9014ae, on cold disks, proxies and chains of restores | 6 | 7 | 10 |
| f1f50a51 and 0772dd86, aimed at the fixes | 6 | 1 | 5 |
| 83dc3941, aimed at the fixes | 2 | 1 | 2 |

## Heads, founding and the archive's identity

A tester ran eleven scenarios on real nodes, at f34ac58f, f4f3a703 and 375e2156. In the seven with several nodes, two HTTPS clients carried heads and wrote a few dozen rows a second, in six of them beside a Java client.
After each fault, every write that they had seen Committed had to be there under its ID, or answer `LOST` after a `recover` or restore. Images were copies of files, and a power cut was a kill that also dropped the witnesses.

| Promise | What was done | Result |
| --- | --- | --- |
| Bad heads stop nothing | 164 garbled or forged heads; heads of a revoked signer, of a rehearsal, and from before a restore or recovery | Held |
| A sound cluster never stops | Rotation and revocation; adding, promoting, removing and replacing members; hand-overs; an empty mount that returns; `archive move` and `waive` | Held |
| A power cut ends unattended | Seven nodes, twice with an archive and twice without; three nodes in and after an upgrade from 0.2.0; a lone node beside emptied archive objects | Held |
| History cannot go back unnoticed | Two snapshots whose holder returns before or after new commits; old images of all nodes, with and without an archive; a power cut during the stop | Held |
| What is given up is `LOST` | `recover` to either side of a fork, and after two emptied disks; restores | Held, but for [the restore of a fork](bugs/restored-fork-calls-a-commit-invalid.md), since cured for clients that keep heads |
| A cluster is founded once | `found` and `recover` on reinstalled machines | Held |
| A rehearsal changes nothing, and a take-over stops the parent | Four kinds of `archive move` from a rehearsal; take-overs, and their undoing | [A restart ended the stop](bugs/restart-forgets-a-take-over.md) |
| A final statement never changes | 75 spans with 80 payments, under steps of all clocks from -30 s to 2 h, pauses and a power cut | Held |
| Damage is noticed, and a deleted log file loses nothing | Five small files damaged on all nodes; a missing last chunk; deleted segments | [One loss](bugs/second-links-are-taken-for-stale.md) |

It also read the changes to existing tests. One case had become weaker, and hid [a wrong import](bugs/import-misses-signed-amounts.md).

These runs did not exercise S3, retired rows, `restore --to TIME`, `advance-time`, a repair from the archive, a partition, a cut during a removal, one wrong clock among right ones, or heads on unary gRPC.

## Events, statements and the rewritten write path

A tester made two runs at 8e552239, each of about a minute on three real nodes. Four banks sent some 70 transfers, holds, captures, releases and nettings a second over HTTPS, each to a random node until it was Committed.
A model was built from the requests and their Committed replies alone. No run showed a lost or doubled write, or a wrong answer.

The first run killed, paused and stopped the leader, handed over, emptied a follower and made it lead, and killed all nodes. The second rolled a leader back three times, and then stopped and started each node.

| Promise | What was compared, in both runs together |
| --- | --- |
| A write takes effect once | 6,901 requests and about 1,060 later resends. Balances and held funds were exact on every node |
| Each event comes once, in order | 13,489 events, over more than 560 streams that resumed by cursor on a random node; a replay from each node; one bank's `tidemark events` through all faults |
| Statements are exact | 96 whole ones and 192 random spans, of accounts and banks, with their closing balances and the spans' opening ones |
| `ledger.payment` finds a payment | 540 look-ups |
| An undone write is never shown | 24 Pending payments turned Invalid. No event, statement or look-up had them, and each resend paid once |
| A get includes the write that it names | 1,365 gets with `after`, of accounts with up to 3 KB of details, during the second run's faults |
| No bank sees another's | All events, 660 look-ups, 96 statements and 216 gets. Two of the banks were `north` and `north2` |
| 0.2.0's client works | Its `bench steady` at 400 a second through three hand-overs: 10,072 commits, 5,037 reads and no violation. Nine of its commands answered as the new ones do, but for the apostrophe in CSV that the changelog names |

The model was wrong once: it expected a netting's sender to hear the other banks' legs. A bank hears only its own, as the manual says.

The tester read the hot cache, the cache of large values, the unsorted layers, gets on the event loop, a snapshot's cached counters, and the part of the record's index that is in memory. It found no race that gives a wrong answer.
It also read the changes to existing tests since c013733b. Three are less strict than before:

- **`RaceWindowTest` changed its input.** Each answer now reports the window as it is then, and no longer 500 unanswered writes. With the old input, three of its six cases fail.
  That follows from correcting a window once in a round trip. But a real burst's answers all report the old width, so a window of 500 falls below 10 after six round trips and nearly 1,000 runs, where 60 runs used to do. `onAFullLeaderAWideWindowHalvesInEachRoundTrip` now holds that pace.
- **`CarryingHeadsTest` asks less than the case of `LostIdsTest` that it replaces.** It tests the Java client. The nodes [still say Invalid](bugs/restored-fork-calls-a-commit-invalid.md), so callers over HTTPS and 0.2.0's client can still get that answer. This was read, and not run.
- **Six more [planted bugs](planted-bugs.md) are marked rare,** so the check only compiles them.

At 237186c4 the tester repeated the runs with kills and a power cut, with starved leaders, with the upgrade from 0.2.0 and with a fork: 420,000 requests, and no violation.
The first run with starved leaders flagged 158 reads of balances. The four that it printed were the recorder's own lack of threads, and the same seed held once it made those reads in turn.
The tester also noted that `seedsThatOnceFailedPass` no longer replays the old failures, since a new fault changes what each seed does.

These runs did not exercise seven nodes, delays between regions, a partition, a mixed cluster, the archive, retired rows, grants, batches, lapsed holds, cycles or unary gRPC. The new Java client followed events through the faults, but wrote nothing during them, and 0.2.0's met only hand-overs.
The data was too small to fill a cache or to write a file of the index, and the load too light to provoke a rare race. Nobody checked whether the emptied follower caught up from the log or from a copy of the state. Statements were read only after the faults, and no fault was planted to test the model.

## Starved leaders, the archive's readers and the new threads

A tester made ten recorded runs between 6e9d4799 and d1ebc8d3, each of two to five minutes, on three or five real nodes with an archive. None showed a lost or doubled write, or a wrong answer.

Four banks sent 800 to 4,000 transfers, holds, captures, releases and nettings a second, through Java clients on one transport. Probes on every node wrote, read, resent and asked for statuses over HTTPS, also while it was cut off.
Rows retired after 20 to 40 s. The ledger's model came from the requests and their Committed replies, but for the dates, which came from the events. A dropped payment and a late Pending, both planted in the record, were caught.

| Aimed at | Faults |
| --- | --- |
| [A leader without its lease](slow-leaders.md) | Nodes ran for about 0.1 s in every 0.5 s, while the leader was cut off or handed over. Hand-overs were also cut and killed. In one run, two added log lines showed 306 steps that decided without a lease, and 16 terms that ended with answers held |
| The store's threads, its filters and the record's index | Kills of one node and of all, power cuts, an emptied disk and a deleted index. A node that was restarted or emptied was then made to lead |
| Catching up from the archive | A node stayed away until its peers' logs were trimmed. It began six replays, and was killed in two |
| The archive's identity | An empty mount point. A node that followed and then led on a copy of the archive, which was then deleted |
| The client port's beat and the core's second thread | Bursts of 7,000 writes a second. Such loads seldom switch them on, so in two runs patched classes switched both about every 50 ms |
| The upgrade from 0.2.0 | Three rolls under load, with kills, starvation, a node that went back, and a copy of the state while the releases were mixed |

| Guarantee or promise | What was compared, in all runs together |
| --- | --- |
| 1, 7, 8, 12: a write takes effect once, for good | 3,021,996 requests in 150 terms, and 115,756 later resends. Every balance on every node, and 37,320 balances at past versions |
| 2, 3, 9: a status moves forward, and Invalid is gone | 357,772 statuses and 172,562 current reads. Of 2,876 Invalid IDs, 299 had been shown or called Pending |
| 4: committed reads | 181,041 committed and 70,132 linearizable ones |
| 6: a refusal has no effect | 4,785 refused writes |
| 13: a backup is whole | Two that were taken through a pause of the leader, and restored: 480 balances and 2,172 request IDs |
| An ended hold's name stays taken | 132,096 attempts to use one again |
| Each event comes once, in order, and only to those who may hear it | 7.8 million, live and from the archive, some of them under a grant |
| Statements and look-ups are exact, retired or not | 6,558 statements with 2.2 million entries, and 24,612 look-ups of a payment |
| A digest that is read in parallel is the same | Eight comparisons of mixed clusters, with long keys and keys of the bytes 0 and 255 |

An eleventh run, at e7e2b99d, flipped bits in the archive's announcements and index pieces. Eight statements got a retryable error, and 798 were exact. An embedded store with the filter of `APPEND` keys gave 428,000 right reads, also of past versions, across deletes and restarts.

Each of the eight drills with faults held once, at up to 3,000 writes a second. So did the outside check, which also judged guarantees 5 and 10, and 0.2.0's `drill observe` through two hand-overs.

A second, longer `chaos` at 75738cae reported that a refused attempt had taken effect. The tester judged that the checker's mistake, since no attempt was refused and the write took effect once.
One attempt had got an ID from a leader that could not answer, and was offered again to the next. A racing attempt was told the first ID as an Invalid duplicate, and the checker excused such an ID only if no reply named it. It now also excuses one that only duplicates name, if another attempt may have run by then.

Three nodes were also made to fork under writes, and stopped at the first head that showed it. They were restored from a backup, from the middle and the end of the archive, and from a restored cluster's archive. Each time every node called 150 of the other side's commits `LOST`.

There were two finds:

- **An unrelated crash had a statement refused on every node.** A page over retired rows made so much garbage that it counted as a call that may kill. [Such pages now end sooner](statements-from-the-archive.md#keeping-it-right), and the same run then named no suspect.
- **Both sides of the fork had issued 17 of the IDs.** A restored node can answer only for its own side's, which [the manual](../docs/backup.md#what-is-restored) now says.

The tester also read each change to an existing test, planted bug or reproduction since ec98b3da. All are as strict or stricter, but these need a remark:

| Change | Judgement |
| --- | --- |
| `SchedulingTest` lets a busy node's neighbour get new writes, and asks only that none is sent twice | It allows more, as the client now spreads them on purpose. Without its fix it still fails, with 194 attempts for 150 writes |
| The simulator has a new fault, the stranded run | That deals the usual seeds anew, so `seedsThatOnceFailedPass` no longer replays what once failed. Only those stories' own scenarios guard them |
| `CrashPropertyTest` fills a spare segment | Stricter. One run filled 1,648, and 101 fills met a fault. A spare is one piece there, so nothing happens between two pieces |
| The reproduction of a quoted `Idempotency-Key` accepts a refusal | As strict, since the refusal must name the quotes and the key must be absent |
| That of the embedded store's `close()` has twice the heap | Needed. With 512 MiB, 0.2.0 refuses its puts too, before any disk is full |
| The benchmark's links and lanes wake more punctually | Traffic, delays, loss and checks are as before. But this lowers the measured excess by itself, so compare releases only under one driver |
| The benchmark reads retired payments back from the archive | It checks more. But if the archive answers `TOO_OLD`, the run passes with only the note `rows_unchecked` |
| A driver that is short of files connects further clients only within their region | Easier for the nodes, from about 950 clients on seven nodes under a limit of 20,000 files. The usual 285 are not affected |

These runs did not exercise seven nodes, the peak's rate, S3, changes of members, `recover`, the loss of most disks, drifting clocks, grants that change, or guarantee 11. A power cut left the page cache intact.

## Record files, receipts and governed payments

A tester made five recorded runs between 0177baf8 and ae96ba1c, each of two to five minutes: one on seven real nodes, three on three and one on a lone node. None showed a lost or doubled write, or a wrong answer to a bank.
A first try on seven nodes was abandoned, since the machine was so busy that they did nothing but hold elections.

Four banks sent 30 to 120 transfers, batches, holds, nettings, puts and deletes a second over HTTPS, each to a random node. A period, and so a file of the record, ended every 4 s.
The model came from the requests and their Committed replies. When one payment was dropped from it, the checks of balances, statements, scans, receipts and events all failed.

| Aimed at | Faults |
| --- | --- |
| Elections and reboots | Kills, pauses, cuts, power cuts, emptied disks, and a planned reboot while three of seven nodes were cut off |
| Flushes and the ends of record files | One node or all were killed as soon as a new file appeared. The disk was full for seconds, or off and on |
| Damaged record files | They were deleted, cut short, swapped or had bits or blocks changed, on running and on stopped nodes. Once that was every file of every node |
| The upgrade from 0.2.0 | A roll under load, in which a killed node went back and led, a node of 0.2.0 was emptied, and all were killed just after the last upgrade |
| Restores | Four runs were restored from a backup, three of them also from the archive, and judged by the same model |

| Guarantee or promise | What was compared, in all runs together |
| --- | --- |
| 1, 7, 8, 12: a write takes effect once, for good | 55,884 requests in 72 terms, and 4,276 later resends. Each decline had to follow from the balance at its ID |
| 2 to 6, 9: statuses and reads | 84,000 statuses and 17,000 reads of balances. Of all reads, 4,865 named a past version. Only 9 IDs were Invalid |
| 15: a receipt has exactly the caller's rows, and no size has two roots | 1,451 receipts, verified in Python, also of retired rows and of those that 0.2.0 wrote |
| Events, statements and scans of the record are exact | 443,000 events, 893 statements and 3,422 scans |

Where the archive's retention was a minute, old statements and receipts were `TOO_OLD`, as the manual says. A node that could read no file of the record stopped, and was whole after a restart.

Two further runs sent 2.4 million undated request IDs, and 815,000 resends, to nodes with 16 MiB for the engine. None ran twice, though the filter on disk was damaged, a node was killed while it rewrote it, and another went back to 0.2.0.
The outside check held on three nodes over 99,165 requests. So did `chaos` on five at 3,000 writes a second, and `old-disk` on three.
At effada0f the run on seven nodes held again, with full disks and both restores added: 14,537 requests in 27 terms, 25 Invalid IDs and 95,000 events.

From the manual, the tester also did these:

- It verified a receipt after destroying the cluster, ran a notary across a restore and a recovery, had two edited backups refused, rotated and wrapped keys, and read the audit trail.
- It deployed jars and restored them, failed over to a standby and recovered from one, and paid through a generated TypeScript client.
- As a member, it tried some 40 ways round a policy, a queue and a controlled hold, and none worked. Then 4,815 payments raced 250 changes of the policy and the cut-off, and each got the rule that its ID called for.

There were six finds, all since fixed:

- [A notary signed two histories under one name](bugs/notary-forgets-an-epoch.md).
- [`compare` passed record files that were garbled on every node](bugs/compare-misses-damaged-record.md).
- [A restore stopped short in silence](bugs/restore-ignores-announcements.md), though the archive still had the announcements of its lost chunks. The assumption *Archive's end* had covered that case, which could be prevented.
- The Python verifier printed a payment twice if its proof was repeated.
- `ledger lag --all` told a member that the other banks had taken no events.
- The release lacked `examples/settlement`.

A restore after a fork that nobody has noticed cannot know of it. It could still avoid the wrong answer by calling no earlier ID Invalid, which guarantee 13 forbids. So that assumption is a trade between two promises.

The tester also read each change to an existing test or checker since 9ae920b5. All are as strict or stricter, but for these:

| Change | Judgement |
| --- | --- |
| `HeadContract` accepts an undone tail that a rival leader took over | Looser, and [needed](bugs/recover-commits-an-invalid-write.md). Its first form also excused two recoveries in a row, which was mended. Its planted bug is still caught |
| A restarted node serves a committed read to a client whose head it holds | Looser. By reading, it may show that client an older version than it has shown another. On real nodes it did not, and it refused banks, and refused everybody from an old disk |
| `RocksEngineTest` lets a start find damage to `APPEND` keys before a read does | Looser in that alone. The read must still fail |
| `SetUpIT` restores a backup of 0.1.0 with `--unsigned` | A break that the changelog names |
| `MosaicTest`, `ReplicationTest`, `PlannedRebootTest`, `MembersIT` and `ReplacedMachineIT` have other set-ups | Each keeps its assertions, and by reading reaches the case that it names |
| The simulator has a new fault, the planned reboot | That deals the seeds of `seedsThatOnceFailedPass` anew once more |

These runs did not exercise S3, drifting clocks, a real key service, a folder that is mounted read-only, or guarantee 11.

**A question for separate machines:** do seven nodes at 40,000 writes a second lose anything when their unsynced writes are dropped? The record's files, the table writer and the rarer syncs are new.
On one machine a power cut leaves the page cache intact, and a load that it can record fills no buffer.

One run of `drill observe` at 87280180, on seven 4-core machines, lost nothing. All seven lost power twice, and one region once. Its 12.45 million writes were right, and the seven replicas agreed. The run still did not pass:

- **One follower did not catch up within the drill's two minutes,** and did so only after the load had ended. Its host had taken a quarter of its processor time, which is the likely cause. The run was not repeated.
- **Three of four banks' events had not reached the end** when the recorder stopped. Those that had come were exact. The streams had fallen behind a log of 1 GiB with no archive, and two requests got `TOO_OLD`.
- The power cuts also cost the nodes the files of the record's index, which they built again.

## Rollbacks beside applications, visibility, and upgrades

Three testers had d4b21cb0 for 35 to 50 minutes, and found 24 bugs. None lost data that a running cluster had confirmed.

| Part | Finds | The worst | What held |
| --- | --- | --- | --- |
| The core | 5 | [A damaged jar committed wrong results](bugs/damaged-jar-commits-wrong-results.md) | Four recorded runs of 680,000 requests in all, on three and five nodes. About 30 cuts of the leader, with up to 79,000 versions to undo. Power cuts with torn pages. Pins through repairs |
| Who may see what | 10 | [A deadlock](bugs/notice-deadlocks-the-node.md), and three ways to read old private rows | 109,000 checks of events under 28 faults, 96 changes of grants and 22 deployments |
| Upgrades | 9 | The guard emptied an application's totals and its index of the record | Four loaded upgrades from 0.2.0 and 0.3.0 with faults and going back, and the Java clients of all three releases |

Two more then had 25 minutes to break the fixes, at 8f3ecda8, and found ten bugs. The fixes had caused seven of them: jars in memory two, the check of an earlier query one, the brake on loops one, and dated terms three.
Nobody has tried to break that day's changes to backups, exports, revocations and `archive move`, or those to statuses and early dates, which landed later.

Two things that they saw were not traced. With lease clocks 15 to 20% off and one wrong wall clock, 3,345 dates failed a check, and the two that were read were 0.6 s off.
And 14 reads at pinned versions got `TOO_OLD` in a run that wiped nodes repeatedly and renewed no pin.

## All that 0.4.0 changed

Three testers had 5069fe71 for 50 to 60 minutes, and found 18 bugs.

| Part | Finds | The worst | What held |
| --- | --- | --- | --- |
| The core | 3 | A restore that lost nothing told a Java client of a loss | Twelve recorded runs of 840,000 requests, with recoveries, restores, forks and upgrades. The checker's rules were relaxed around each disaster, and not every run was judged again after that |
| Clients and applications | 9 | [One row without a total's name stopped every node](bugs/unusable-name-of-a-total.md) | 156,000 Pending writes through kills and partitions, on four kinds of client |
| The operator's tools | 6 | [A take-over from a copy gave up archived payments](bugs/restore-from-a-copy-ends-early.md) | A loaded upgrade from 0.3.0, that release's Java client, and the data of all three releases |

Three more then had 25 minutes to break the fixes, at ca14e290, and found 15 bugs. Nearly all were cases that a fix had left out or had caused. Nobody has tried to break what mended those.

Their leads, each seen once or only read:

- On seven starved nodes, `recover` twice exited with 1 after some nodes had gone on, although the manual says that nothing is changed.
- If a lost archive is begun again at its URL from a mirror, a later restore from that mirror advises an old ID, and does not name the archive.
- A take-over from a mirror that is read-only restores and then exits with 1. One that fails on a missing key exits with 5, though it did nothing.
- After `archive move --from`, `status` says for ten minutes that rows are lacking.
- An exception whose `getMessage()` works twice and then throws still ends a node.
- A thread that the node makes during an application's run may inherit its class loader, so that its failure is only logged.
- A read rule's exception gives a 504, which callers retry. An overdue query's interrupt may close a file of the log.

## Leads that nobody has tried

Those that were seen once, and a few others, have [since been run](seen-once.md).

- Two warnings may alarm without cause. A new cluster's other nodes say for a second that the archive is not there, until its founder has begun it. And one node logged `Unexpected user event: ChannelOutputShutdownEvent` 15 times, for HTTP/1.1 connections that it closed.
- 0.1.0, started on an upgraded folder, dies with a stack trace. The folder stays usable.
- 0.1.0's Java client does not say `untracked`, so it may be told `ROLLED_BACK` twice.
- After kills during a repair from several damaged states, one node failed scans for 70 s. That check could not tell an error from wrong rows, and `compare` passed just after. A later tester did not see it again.
- By reading: A stopping node that gets the lead may exit before another is warm.
- By reading, in the log: An unreadable `pins`, `callers`, `revoked` or `pending-N` counts as absent. A damaged newest segment stalls a follower's catch-up until the next write. Pins keep the log beyond `log_disk`.
- By reading, of members: A name that was only just added can still be revoked.
- By reading, in the clients: `withRequestId` turns half a surrogate pair into `?`. `HEAD` of a key gets 404.
- A `PUT` ignores `If-Match` and `Content-Range`. One owner's scan with `appended_through` once gave `TOO_OLD`, perhaps for an empty span.
- A key's history differed from the feed for 91 of 415 keys. The two that were read lacked only a delete of an absent key, which is no revision.
- By reading, while an activation is Pending: a query whose new code shows more is refused only if the old code refuses.
- In the log: A downgrade or a full disk while a cut is pending. A volume that returns over a `log/` which the node has made anew. A header that was unreadable for 3 s raised a false alarm of lost chunks.
- By reading, of the archive: A node's finding that nothing is ahead dates from its start, so a majority may overrule a later one without looking again. `restored-state/` of a failed restore stays when a backup's restore takes over.
- `SIGTERM` cut off a slow call that was sent to the stopping leader itself, which is [since fixed](bugs/stop-cuts-off-a-slow-call.md). With a hand-over every 1.7 s, 50 calls timed out or got `OVERLOADED`; there was no control. An embedded body can begin after its `update` has thrown, and writes nothing.
- By reading: A quiet poller in the current view, whose cursor names an undone seal, stays `UNAVAILABLE`. A member that is added may have no gauge of its lag until the leader restarts.
- Seen once, in the embedded store: a run of unthrottled rollbacks did not finish in 100 s.
- Seen once: with the archive down, a node that returned after `recover` waited for it, so the loss of one other node stopped writes.
- The simulator's links have no handshake, so it cannot show a caller that is missed there. Its `mayServe` ignores the term of the archive's end.
- After a restore of 0.1.0's backup, the refusal of a forgotten payment names another ID than the payment had.
- Seen once each: a deposed leader with a slow disk seemed to exit; a node with a bad sector in its newest segment was not ready in 40 s while the whole machine stalled, and three later runs passed.
- Seen twice: Netty reported a leaked buffer on a client's thread. The second was its own buffer of partly read input.
- Seen once each, on an overloaded machine: backups that took over 25 s under faults, and a benchmark that took 23 s to open its accounts where 7 is usual.

At 7e9014ae, by reading:

- One passing bad read of the log may make `Trimmer` drop all earlier segments, even pinned or unarchived ones.
- `Repair.wantsRoom` is cleared only by an install, so a node that has caught up in another way may delete a sound state.
- After ten minutes away, a pin keeps its version through a copy of the state, but loses its log.
- A half-closed session ends with OK before it has sent the final statuses of its Pending writes.
- Behind a balancer, a feed says `TOO_OLD` on one node's word, and a seed can close a sound direct link.
- A standby that lists an older jar may put it into service at a failover.

## Leads that were no bugs

- An empty `to=` in a scan over HTTPS gives no rows. The manual says that keys are below `to`, and none is below the empty one. This was read, and not run.
- A piece on a bad sector does not fail the later copies of the state that share it, since [such an object counts as damaged](bugs/unreadable-object-is-not-damage.md). The next copy sends it again, as `ArchiveRetentionTest.anUnreadablePieceThatTheNextCopySharesIsSentAgain` shows.
- `recover` gives up a newcomer as generation 0, so its return under a later one does not call the recovery off. But its answer then counts, and its log is taken if it is the best, so no more is lost than the operator accepted. This was read, and not run.
- A member can make a pin on a node that has been cut off for over 10 s, and `/readyz/reads` stays 200. `CutOffIT` shows both, and that the pinned version cannot be read. An audit's pin must outlast an outage, and that probe is for operators' reads.
- A replaced state is dropped when under 2 GiB are free, pinned or not. [The manual](../docs/internals/storage.md) states that bound, and a read or renewal then gets `TOO_OLD`. This was read, and not run.
- A node whose log was damaged renews a pin whose feed is `TOO_OLD` there. The version can still be read, and the other nodes keep the log for that pin. This was read, and not run.

## What no tester has exercised

No tester has run real reboots and snapshots, a service user, drift of under 20%, or seven nodes at more than 8,000 a second.
Data many times larger than memory, and growth over hours, were not run again either.

At 0b9e599 the recorded check ran nine times on three nodes and three times on seven, over 966,000 transactions, and caught all of 31 planted faults. It broke [one promise](bugs/notice-names-a-later-write.md).
It has no upgrade, restore, `recover`, archive, growth, revoked node, auditor, drift of monotonic clocks or embedded store, and its deepest rollback was of 1,702 versions. One at eca52f2 had 70,326.
Two of its rules are looser than for 0.1.0: a long listing of holds may run again, and under a sped-up clock it allows more slack.

At e81c006 another recorder ran nine times, three of them on seven nodes, over 797,000 transactions and 122,000 Invalid IDs. It had 15 changes of members, 60 rounds of hand-overs, 15 faults during copies of the state, and rollbacks of up to 25,996 versions beside auditors.
It saw no loss or wrong answer. Two of 12,994 writes timed out in hand-overs, on an overloaded machine. While the members change it does not judge commits without a majority, and no fault was planted for its new rules.

It ran again on seven nodes at 2435b1c, and held over 110,000 transactions in 40 terms. That run never lacked a majority and judged no hand-over.
A second run with hand-overs failed no write in them, but its rule for backups failed once: a read-only call with a long result had been proposed again by a follower, and so read again under a later ID than the backup has for it.
The tester judged that the checker's mistake, as it allows this only for a client's own resend. The checker was left as it is.
At d93cfc0 the first of those runs held again, over 164,000 transactions in 26 terms, with rollbacks of up to 21,301 versions.

Another tester upgraded a loaded cluster of 0.1.0 at 0b9e599, with two kills on the way. All 21,278 rows, 34,898 statuses and 3,860 resends matched, and that release's backup, client, example and commands worked. Folders of f571b86 and 13a4228 opened whole. Its script held again at 2435b1c, for 0.1.0 and 13a4228.

## The files of values, the merges in Java and the cheaper sequencer

An independent tester (a model) had 45 minutes on four builds, the last of which was 4b112f80. It found [two repairs that a lone node fails to make](../docs/known-issues.md), as release 0.4.0 does, and confirmed no wrong answer.
Its own model agreed over 26,000 transactions on large values under kills, wipes and damage, 1.5 million writes of small rows, an upgrade with going back, full disks, and 24 closes of about 42,000 positions.

One run on overloaded cores confirmed no write for 231 s, and its counters did not match the model, though the replicas agreed. Two of its writers had given up on unresolved writes, which probably explains that, **but it was not proved.** A run with patient writers was clean.
It did not try revocations, events, receipts, the Java client, seven nodes, power cuts or large rollbacks.

## The copy in place of a long log, and restores at a hole

An independent tester (a model) had 40 minutes on `05b34f83` and `36e37747`, with three nodes. It saw no lost row and no wrong answer to a client.

It emptied a node twelve times under payments, with 1.3 GB of log. During the copy it killed the source, the leader or the node, rebooted the others or all, cut the link, handed over, or took the archive away. Values, balances, statuses and the replicas' digests agreed after 346,900 payments.
It also made 25 restores to times around a hole in the archive, and after it was filled. Each ended at the right ID or was refused. One first announced a later ID than it then kept, since the preview counts missing log as early.

| Find | Since |
| --- | --- |
| If every node gets an empty disk in turn while the archive is down, the archive [keeps a hole](bugs/copy-of-state-drops-unarchived-log.md) and nobody is told. One node that keeps its log fills it, even after an absence. The payments sampled from the hole could still be read once they had retired | It was so for trimmed logs before, and the new copy extended it to whole ones. At `36e37747` that trial passes with whole logs |
| While the archive can be read and takes no writes, a node that installs a copy reports the archive as reaching that copy. `status` prints the highest report, so it overstates the archive, though it also says `FAILING` | Open at `36e37747`. `Archiver.startOver` takes the log's base for the archive's end |

An archive that can be read, and lacks under an eighth of the transactions, does not hold the new copy back. In one such trial all three nodes began a copy and one installed it, so no hole came about.
The changes to hot keys, pins, long reads and the commands were only read.
