# A check written from the promises alone

**Decided:** a second checker is written from the promises alone, in another language.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

The simulator and the drills' checker were written beside the server, so they could share its wrong
ideas. `verify/` was written from the requirements and the user documentation only, in another
language, against HTTPS and the Java client's public methods. No source of the server, the store or the other checker was read, and the
page on testing was first opened after the checker had run.

## The promises

| Source | Promise | Checked as |
| --- | --- | --- |
| Requirements | Committed survives a minority, in one order everywhere | `committed-for-good`, `one-order`, `replicas-agree` |
| Requirements | Status moves only forward, for IDs of any age | `status-forward`, `issued-is-known` |
| Requirements | Invalid writes are never visible again | `invalid-gone` |
| Requirements | Committed reads are never rolled back; linearizable ones are fresh | `committed-reads`, `linearizable` |
| Requirements | A read sees one version, with the client's own writes | `one-version`, `speculative-reads`, `own-writes`, `told-of-rollback` |
| Requirements | No majority, no Committed; refused means no effect | `no-majority`, `refused-no-effect` |
| Requirements | Serializable in ID order; one transaction to an ID | `serializable`, `unique-ids` |
| Requirements | Once for each request ID; declines stand; Invalid can be retried | `once`, `decline-stands`, `retry-after-invalid` |
| Requirements | Every ID becomes final; a lost disk catches up first | `finality`, `lost-disk` |
| Requirements | A rollback leaves indexes right | `index` |
| API | `at`, `after`, and paging on another node | `at-and-after`, `one-version` |
| API | The feed and the history have no gap or repeat; errors are the listed ones | `feed`, `history`, `clear-errors` |
| Requirements | An audit's old version is neither wrong nor taken from under it | `old-versions`, `pins` |
| Guarantees | One node never steps back, even across a restart | `never-back` |
| Transactions | The caller cannot tell on which node a procedure ran | `racing-procedures`, `racing-duplicates` |
| Transactions | Of two requests under one ID, the first stands | `reused-id` |
| Client | It reads its own writes in both views, though a follower may answer ahead of its reads | `java-own-writes` |
| Storage | A row has the same bytes on every node, in reads of any age, the history and the feed | `same-bytes` |
| Ledger | Money is conserved, nothing is overdrawn, and positions match | `money-conserved` |
| Not checked | Speed, changes of members, clock drift, retirement of periods | |

## Method

On each node, 21 HTTPS clients and five Java ones work on 24 keys, a bounded counter, five accounts of
two banks and three holds. Four of them stay idle until a term ends or an ID turns Invalid, and then
ask at once. On a frozen leader that question waits in the socket, which is the only way to have a
request that *began* after the Invalid be the first thing that it sees.

**The truth comes from the requests, not from the feed.** Taking the order from the feed is simpler,
but would check the server against itself. Instead every write of unknown outcome is sent again at
the end until it has a Committed ID or a conflict, and a model replays the Committed requests in ID
order. Reads, results, the index, the feed and the history must equal the replay, versions included.

A version that was later undone cannot be replayed, as it may hold writes whose replies were lost.
Its rows are checked more weakly: they must belong to it, be no older than a write known to be in it,
and conserve money.

## Can it fail?

- The self-tests plant at least one violation of each of the 35 promises in a correct record.
- On a real cluster of three, all three data folders were put back to a copy made about five seconds
  of traffic earlier, which breaks the minority assumption. It reported 5,548 violations of 15 promises.

## Runs

Seven nodes on one busy machine, beside the demo's traffic. The faults were kills, pauses, cuts of the
leader, its region or followers, no majority, restarts and reboots of all nodes, and wiped or restored
disks. From the second run on there were also damaged disks, rapid partitions and hand-overs.

| Commit | Faults | Demo's writes/s | Seconds | Requests | Terms | Committed | Invalid | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d5415dd | 11, one of each kind | 200 | 200 | 123,920 | 18 | 17,744 | 150 | 0 |
| 16468f1 | 15, of all 14 kinds | 1,000 | 330 | 188,299 | 25 | 25,469 | 155 | 0 |
| 0fb2b66 | 21 pauses, cuts and hand-overs | 2,000 | 240 | 162,898 | 30 | 25,462 | 336 | 0 |
| 1a405e5 | 12, of 12 kinds | 2,000 | 300 | 121,302 | 20 | 16,427 | 59 | 0 |

The thinnest evidence is for `told-of-rollback` (102 observations in all) and `speculative-reads`
(862): a cut-off leader accepts writes for only 400 ms. Beside `bench steady` on one cluster, neither
disturbed the other's books.

## After procedures moved to followers

Then followers began to run procedures and to answer ahead of their own reads, and the engine began to
write its own files. The check as it stood would have missed most faults in those.

| Gap | Added |
| --- | --- |
| Requests met on different nodes only by chance | One request, or three rivals for a hold, a revision, a new account or a request ID, sent to three nodes at once |
| Few procedures read what they wrote | Amendments, partial captures, openings, and payments between banks, all in the replay |
| Only the Java client asks to be answered ahead of reads | That client, knowing one node, two, or all, and shared between threads |
| Every key was hot, so few reads reached a file | 2,500 quiet keys and accounts, values of up to 8 KB, and scans of them all at versions of any age |
| A history could end early, and the feed was read only at its head | Histories must reach the oldest version kept, page by page, and feeds start anywhere |
| No fault stopped a follower alone | `kill-followers`, `pause-followers` |

The Java client is driven through a pipe by the same recorder, so there is one clock and one workload.
The pipe delays each read, which could hide a follower's lag. To test that, the bridge was changed to
pass an old `after`, which takes the place of the client's own. That broke `java-own-writes` in 3 of 810
reads on a quiet cluster, and in 298 of 3,381 while followers were paused and cut off. Of those, 27 came
from clients that knew one node, and so were answered ahead of its reads.

| Commit | Seed | Faults | Load | Seconds | Requests | Of them Java | Terms | Invalid | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `87cec33` | 8101 | 11, with wiped, restored and damaged disks | 500/s | 300 | 138,227 | 32,147 | 23 | 118 | 0 |
| `e9493c8` | 8102 | 14, with wipes and restarts of all; 20 s of history | 2,000/s | 240 | 134,703 | 33,539 | 19 | 64 | 0 |
| `e9493c8` | 8103 | 8 kills, pauses and cuts | 30,000/s, ending early | 90 | 76,014 | 19,203 | 5 | 81 | 0 |
| `e554f9a` | 8104 | 21 kills, pauses, cuts and hand-overs; 20 s of history | 2,000/s | 240 | 211,318 | 52,147 | 23 | 196 | 0 |
| `4bb809d` | 8105 | 14, of 14 kinds | 1,000/s | 330 | 147,700 | 34,431 | 19 | 105 | 0 |
| `c99e097` | 8106 | 3: all nodes, the leader and followers killed | 40,000/s | 90 | 42,625 | 10,107 | 6 | 0 | 0 |

`pins` was added before the fourth of these runs.

## Findings

The first trial gave 959 violations, all one wrong guess in the model: a hold also rewrites the
payee's available row, unchanged, so that its version moves. The model now requires that write.

The rest came from using the product by hand, with over 150 odd or malformed requests and commands.

| Finding | Now |
| --- | --- |
| `at=1.2&after=1.3` ignored `after`, and answered from 1.2 | Refused |
| A resend with other whitespace was told to "choose a new" request ID, which would pay twice | The message and the API page say to resend unchanged |
| In term 1, the status of `99.1` was Invalid rather than "not issued" | 404 |
| `/v1/commit` wrote the empty key, and committed an add with `min` above `max` as a decline | Refused |
| A path with a bad escape got a plain-text error | JSON, with `outcome` |
| The security page let auditors call procedures; the server does not | The page is corrected |
| `fault start` on a paused node waited 180 s, and `fault strand` with no node to spare 120 s | Refused at once |
| The error for truncated JSON quotes the parser's internals | Open |

## On separate machines

The checker then ran against seven machines beside the reference load. None of these found a
violation, and neither did the load's own check of the books, where it finished.

| Commit | Load | Faults | Requests | Terms | Invalid writes |
| --- | --- | --- | --- | --- | --- |
| `a5feb0c` | 90,000/s | The leader frozen | 69,059 | 2 | 0 |
| `a1385fd` | 30,000/s | Power cuts on two nodes and then on all seven; east cut off | 73,107 | 6 | 11 |
| `cb09ee4` | 90,000/s | The leader cut off; a follower killed; east cut off | 44,685 | 4 | 23 |
| `854d76d` | 90,000/s | The leader frozen for 25 s; east cut off | 59,459 | 4 | 19 |
| `8f21404` | 90,000/s | The leader frozen for 6 s; east cut off for 7 s; a central follower killed; the leader killed | 105,944 | 6 | 30 |
| `8f21404` | 90,000/s | Power cuts on the leader and a follower, then on all seven | 70,543 | 4 | 0 |

The last two runs had the wider check, with 25,741 and 17,724 calls through the Java client. All seven
digests agreed, over 26.0 and 17.3 million keys. Their load was `bench steady --rate 90000`: 115 s on
300,000 accounts with seed 8201, and 75 s on 200,000 with seed 8202. It committed 11.4 and 7.4 million
writes and left none unsettled. The power cuts also wiped the witnesses, and that run kept only 2 GiB of
log and 1 GiB of history to fit its disk.

The faults cost time. Killing the leader 8 s after a follower, which was still catching up, made some
writes wait 16.6 s. After the power cut on all seven, nothing committed for 9.7 s and the longest wait
was 34 s.

The checker judges "no majority" and "lost disk" only under faults that the record lists. The times
of the cut were added to the record of seed 8201 afterwards, which tested "no majority" on 316 writes. No
run on separate machines exercised "lost disk".

## Extending it to request IDs, cursors and lost majorities

The replay needs the ID of every Committed write, and learns that of an unanswered one by sending it
again. That cannot work for a write with no request ID, or with one that has expired. Taking the IDs
from the feed was rejected, as the feed is one of the things being judged. Each such write instead
adds 1 to a counter of its own, and the counters are read at the end. UUIDs dated up to 20 s short of
the retention expire during the run, so late resends need no change of settings.

Three runs on five nodes, at 2,000 to 3,000 writes a second on a loaded machine, made 507,000 requests
over 80 terms and broke no promise that the checker judges. What they found lay beside it:

- A node whose `identity` file was damaged would not start. That ended two earlier runs before they
  could settle, and a record that has not settled shows thousands of false violations. The recorder now
  counts one violation, wipes the node and goes on.
- In all three runs a follower that returned from a short cut or pause caught up at 40 versions a second,
  for up to 42 s. No answer was wrong, so nothing flagged it: it showed as a long gap between two faults.
  It was still there after commit eb9661c9, at 2f093e1c. Each rationed repeat had counted as progress, so the leader never
  started over. With `e772a0ba` none of six paused followers lagged, against three of six before. The checker still has no promise about the speed of catching up.

Two guesses were wrong. The resend of a call that only read, and whose result is over 1 KiB, rightly
gets a second ID, and the feed lists that one without the request ID. And an inquiry can be declined,
if it is cancelled, which the recorder did not expect.

On seven separate machines at 90,000 a second, the leader was frozen, the east was cut off, one clock was set two
days ahead, and all seven lost power. At `726c1838` there was no violation in 79,632 requests, but the load could not
finish, because of [a client that hung](timing-the-rebuild.md#what-only-real-machines-found). At `ddb17ac6` there was none in 19,640 requests, and
the load's 10.4 million writes matched the books and seven equal digests. That run never exercised `told-of-rollback`,
and neither run exercised `no-majority`, `lost-disk` or `lost-majority`, which the local runs do.

## The check of 0.2.0

Plain gRPC calls were added: a bare generated stub in the bridge, whose replies are put into the shape of HTTPS, so that the same
promises judge them. Requests are resent across the three interfaces.

Four runs at `9f53f23e`, on seven machines beside `bench steady` on 200,000 accounts. The times of the cuts, kills and wipes were
added to the records afterwards, so that `no-majority`, `lost-disk` and `lost-majority` were judged.

| Offered | Faults | Requests | Of them Java, gRPC | Invalid | Load's commits | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 90,000/s | The leader frozen, then killed; the leader's clock two days ahead; a disk wiped; four nodes killed; four started empty, and their disks put back | 44,006 | 5,851, 5,021 | 0 | 14.3 million | 0 |
| 90,000/s | The leader cut off; east cut off; all regions apart; one disk held to 5 MiB/s for 12 s | 32,824 | 4,883, 3,731 | 15 | 11.4 million | 0 |
| 90,000/s | The leader's disk full for 12 s; all seven frozen at one instant, and their power cut | 29,121 | 5,566, 3,044 | 0 | 12.3 million | 0 |
| 60,000/s | The archive frozen for 25 s; the leader cut off; all seven destroyed, and restored from the archive to an ID | 28,783 | 4,372, 2,536 | 1 | Not counted | 0, with two reads left out |

The load's books balanced in the first three. So did an audit after the restore. Seven digests agreed after the first, third and fourth, over 36, 31 and
10 million keys. Between them, the runs exercised every promise of the checker.

- The east's driver ran beside the recorder, on a machine that lost over half of its time to its host. It cleared backlogs
  slowly, and in the first run fell ever further behind, while the other two drivers recovered. That run averaged 57,000 commits a second,
  and the next two 88,000 and 75,000. So these runs say nothing of the speed of recovery, or of guarantee 11.
- The fourth record first showed 443 violations. The archive lagged, so the old cluster was destroyed 4 s *after* the recorder began to wait for
  the new one, and two of its polls were taken for the new cluster's answers. Without those two reads there are none. Destroy it before the wait.
- The frozen archive delayed no commit, and `status` named it. The restore took 47 s, and 40 s later all seven nodes served.
- The wiped node took 155 s to rejoin, under load and through two losses of the majority. Its log says nothing of the copy meanwhile.
- The evidence is thinnest for `told-of-rollback` and `speculative-reads`, which only a cut reaches.
- Never exercised: old or damaged disks, changes of members, retirement of periods, `recover`, a cluster that its archive is ahead of, and clock drift.

A cluster of three was upgraded from 0.1.0 under 4,000 writes a second by the changelog's steps. The old Java client's load ran through
the stop and balanced its books. Old request IDs, revocations and history held, and the old example's jar and its five tests worked.
The old *command* cannot take a backup from new nodes, nor read new payment rows in `scan` and `ledger audit --full`, so it must be upgraded too.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [guarantees.md](../docs/guarantees.md), "The outside check":

- Use a test cluster. Each run issues five certificates, so it needs `certs/ca.key`, and leaves
  rows in the tables `verify` and `verify-tallies`, accounts in the currency `VFY`, and closed cycles. `--faults` wipes and
  damages data folders. It expects the default `request_retention`.
- End your own faults before it ends. Every node must answer within `--settle` seconds (180).
- `no-majority`, `lost-disk` and `lost-majority` are judged only under its own faults, so excuse them
  under yours. `backup` needs `--backups`, and judges a backup's version and its first 2 MiB.
- With `--restored NEW/cluster.json` it names an ID halfway. Destroy the cluster once that is archived, and
  [restore](../docs/backup.md#restore) to it when the check says that it is waiting. It then judges both clusters as one history.
- It does not cover changes of members or clock drift.
  It tests that members are kept apart only in queries. It counts the signatures on a receipt, takes every node for a voter, and does not verify them.

## The gateway

Four clients go through one gateway, which is killed every 20 s. Their requests are judged as calls of the Java client, which it wraps, and they resend what was not answered. They were written from the gateway's page, by a model that had read other parts of the server.
Two rounds of 70 s on three nodes, with faults, judged 625 writes and 19 resends after a broken connection, and found no violation. Events, receipts and the heads that it keeps are not judged through it.
