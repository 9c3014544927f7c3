# Testing 0.5.0, and the fixes of 0.6.0

All testers were models that had not written the code. They showed each find on unchanged programs, with a control. The machine was shared, at a load of 50 to 240 on 32 cores, so their times show little.
[The bugs](bugs/README.md) have a page each, and [known issues](../docs/known-issues.md) has those that are open.

## Release 0.5.0

Three testers had up to an hour on `e416c52b`. None saw a Committed write lost under a minority of faults.

| Part | Finds | What held |
| --- | --- | --- |
| The core | Three about wrong clocks, and a pin that a restart lost | Six records on three to seven nodes, with 1.57 million requests, 106 faults and 197,000 Invalid IDs. Rollbacks of 72,000 versions under readers and pins, in 0.7 to 3.5 ms. Real packet loss of 30%, and black holes |
| Clients and the ledger | An import of a file that changes, a pinned query after a deployment, statements beyond 50,000 positions, and a `recover` that gave up a proved commit unasked | 88,620 calls under 30 faults. Two closes of 500,000 positions. The console in a browser. The gateway and a notary through `recover` |
| The operator's tools | Five in `failover`, one of which lost confirmed payments after an operator's mistake | SeaweedFS with a backlog of 315 MB, though nobody counted the uploads at once. Read errors in the engine's files. Wrapped keys |

### Old sightings

| Sighting | Did it show? |
| --- | --- |
| Counters that did not match a tester's model after an overload | Yes, and it is no bug. 107 of 1,523 abandoned writes had run, and all matched once cancels had settled those |
| No write for 231 s in that run | No. The longest gap was 2.3 s, with 15 busy loops on five cores |
| 3,345 wrong dates under drifting clocks | Yes: [a fast monotonic clock](bugs/fast-monotonic-clock-dates-ahead.md) is the likely cause |
| 14 pinned reads with `TOO_OLD` after wipes | No, in 797 reads through 20 wipes. [A pin that a restart lost](bugs/pin-is-lost-in-a-restart.md) could explain it |
| A merge that turns damage into a wrong balance, which was only reasoned | [Yes,](bugs/merge-vouches-for-damage.md) in a test of the engine |

## The fixes

Each group of fixes then had a tester of its own, for 25 to 35 minutes. **Every one of them found a regression.** The fixes' own tests and the first scripts had all passed.

| Fixes | Finds | Regressions among them | What held |
| --- | --- | --- | --- |
| Cursors, exports, clocks and pins | 6 | A withdrawn right came back at an old version. Pins on a stalled disk held all readers. Two nettings came as one | 29,630 pages and 326 searches under 39 faults, also in mixed clusters. 168 cursors across a restore and a `recover`. The clocks were not tried |
| Stored fields and final failures | 9 | Getters failed sound reads and rewrites, in two ways. A blocked call never ended | A rolling upgrade under load, with going back |
| The engine | 6 | One passing read error deleted sound history | 210,842 transactions under 25 faults and seven changes of release. An embedded store through 310 full disks and 32 kills |
| The archive | 4 | One search hid payments from the next | Three disks replaced during an outage. A hole that 0.5.0 had left |
| Memory, the gateway and the client | 5 | Small replies that nobody read ended a node. A resent act rewrote its audit row | None of 23,263 refused writes had taken effect. All room came back after 3,276 hang-ups |
| `recover`, `failover` and members | 3 | A machine's greeting overruled a private route to it. That fix was undone | Four recoveries under load, three of them half done and repeated. Two forced failovers in a row, and one among nodes of both releases |

One regression was cured by undoing a part of the fix, so its first bug is open again.

## The fixes of those finds

One more tester had an hour on `df288d4f`, and found seven bugs, of which three were regressions.

| Find | Page |
| --- | --- |
| A repeated forced failover still went on beside live voters, and lost Committed writes | [The fork](bugs/repeated-failover-forks-a-serving-cluster.md) |
| A withdrawn right came back at an old version. That fix was undone | [Past queries](bugs/pinned-query-runs-the-new-version.md) |
| An older version erased a field in seven more ways | [Erased fields](bugs/older-version-erases-in-more-ways.md) |
| An endless call with changing helpers was never refused | [The charge](bugs/endless-call-with-changing-helpers.md) |
| A getter made sound rows unreadable in five shapes, of which three remain | [Getters](bugs/getter-makes-sound-rows-unreadable.md) |
| `--keep` accepted another log | [Keeping](bugs/keep-accepts-another-log.md) |
| A search could not pass a chunk whose two copies were damaged | [The chunk](bugs/damaged-chunk-ends-a-search.md) |

The 52 reproductions of release 0.5.0's bugs all held, two of them only when they were run again alone. Their controls and second triggers were not run. Two recorded runs on three nodes, with 134,732 requests and 51 faults, broke no rule.
It judged `StoredRowTest` and `AddressBookTest` weaker, as cases had become known issues, and `ReadsTest` and `UnbrokenLogTest` had each dropped a case. The fixes of its finds have had no tester yet.

## Changed tests

The same testers read every test that the fixes had changed or deleted.

| Test | Verdict | Since |
| --- | --- | --- |
| `RelayTest` | Looser: it had lost the calm case and a narrow link with 3% of stalls. Its p99 rose from 85 to 130 ms, as second copies are gone | Both cases are back |
| `Shell.recoverAtAnyLoss` | Looser: it repeated any failure | It repeats only after a loss that is newly named. It still does not check which |
| `UnbrokenLogTest` | Two cases had lost their check of the archive's health | The checks are back, though they no longer cover how `LiveArchive` passes a failure on |
| `MemberCommandTest` | One case no longer checks that a node is in `cluster.json` | Open |
| `FailoverIT`, `LostMajorityIT`, `LostWriteIT`, `PassingReadErrorIT`, `LostRevocationIT` | They accept any `--keep`, so none would notice a needless refusal | Open |
| `ValueFilesModelTest`, `MosaicTest` | They cover less of RocksDB's own files of values, which upgraded states keep | Open |
| `ApplicationUpgradeIT` | Its check of a warning went with that warning, which is still true in the cases that are known issues | Open |

All others were as strict, or went with their code.

## Failed runs of the check

The whole check ran on `cb4e67cb` beside eight other builds and test clusters, at a load of up to 240. `DrillsIT.chaos` and one case of `LogArchiveIT` failed, both in the same three minutes.
In both, nodes found no lasting leader: handshakes between them timed out again and again, and a transfer took 340 ms to run. In the drill that began before its first fault. No answer was wrong.
That points to the starved machine, but it was not proved. It does show that such a cluster keeps electing and handing over, instead of settling.

`TrustIT` and `LostRevocationIT` each timed out once at a load of about 200, in steps that no change had touched. Neither was traced.

The check of `59871eb1` failed in its first cluster, where no two nodes could connect. Undoing the fix of the greetings had left one of its lines in `Introductions`, so an empty introduction was parsed as JSON.
The undoing had been checked with unit tests alone, and none of those joins two whole nodes.

The check of `36f8cd4a` failed in `ReplacedMachineIT` alone. Its set-up put a replaced machine back into the address book, which [now ignores that](bugs/old-folder-moves-a-running-voter.md) on purpose.
It now takes the successor off the book first, which leaves the same book, and its checks are unchanged. No run of the check had reached that class since the change.
