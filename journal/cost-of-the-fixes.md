# What the fixes cost

**Decided:** a fix stays even if it is slower. Each [bug's page](bugs/README.md) has its own cost, and this one has the sum.
**Still holds:** yes.
**Superseded by:** nothing.

## Speed

[The figures of 0.2.0](figures-of-the-second-release.md#on-one-machine) have the method. No fix was timed by itself, and 0.1.0 also lacks the rebuilt write path, so these runs show only that the fixes
together did not give that gain back. They do not cover queries, which a member now runs twice, or rates above 40,000.

| Commit | Excess p99 of each run, ms | Leader's µs | 0.1.0 in turn: excess p99 | Leader's µs |
| --- | --- | --- | --- | --- |
| dea0fbc | 56, 88, 78 | 43, 46, 44 | 1,449, 220, 738 | 56, 55, 58 |
| 7b7273e | 22, 17, 17 | 44, 42, 42 | 891, 1,270, 773 | 61, 57, 55 |
| 3093f77 | 1,633, 44, 38 | 46, 50, 49 | 2,634, 1,552, 2,216 | 53, 57, 58 |
| 57d9843 | 19, 19, 30 | 46, 43, 47 | 775, 978, 339 | 58, 55, 59 |

The host withheld far more processor time during the first and third sets, so the rows say nothing about each other. A whole run took about 12 s longer than one of 0.1.0, outside the measured part. This release checks more at its end; whether that is all of it was not traced.

In the third set the median excess was no better than 0.1.0's: 37, 21 and 19 ms against 41, 19 and 16. So 3093f77 also ran in turn with f571b86, when the host withheld almost nothing. All six runs held the rate with no violation. The median is some 0.4 ms higher, and the rest is within their spread.

| Commit | Excess p50 of each run, ms | Excess p99 | Leader's µs | A follower's |
| --- | --- | --- | --- | --- |
| f571b86 | 9.9, 10.0, 9.7 | 23, 20, 18 | 46, 43, 42 | 52, 49, 46 |
| 3093f77 | 10.7, 10.3, 10.0 | 19, 20, 18 | 48, 45, 43 | 53, 49, 47 |

In the last set all six runs held the rate with no violation, and the median is worse than 0.1.0's. At 40,000 a second its excess was 10.5, 10.2 and 12.6 ms against 9.8, 9.6 and 9.7.
At the 18,000 before the close it was 9.3, 8.9 and 10.1 ms against 6.4 each time, and the p99 was 16, 17 and 22 against 12, 13 and 13. The host held the third new run up the most.

The first start on a folder of 0.1.0 [reads all of its payments](bugs/forgotten-payment-pays-again.md). Not timed: a Pending reply over HTTPS or unary gRPC now waits for one local sync, and each commit of an embedded store makes two more small synced writes.

One key of an embedded store that eight threads contend for takes [a half to a quarter](bugs/embedded-update-never-returns.md) as many updates a second, and [a fifth](bugs/embedded-rows-without-versions.md) if they scan it. Virtual threads that have lost a race there [wait for a carrier](bugs/embedded-rerun-lacks-a-carrier.md), and hold up their key for 250 ms a row. After 20 s [they may be refused](bugs/embedded-pinned-waiter-hangs.md).

An install takes [54 MB more](bugs/release-outgrew-its-size-limit.md) on disk, and its archive 7 MB less.

## Availability

- A node waits, where it used to go on, if its folder is a copy, if its newest log file is missing, or if it is a lone voter whose other nodes are silent.
- `member remove` needs a leader even for a name that the folder lacks.
- Deadlines are refused after a start until a majority's clocks have been heard.
- A conflict is answered one commit later, and a new client's first call may wait 1 s.
- The archive's writer rereads the newest copy of the state, at up to 1 MB/s.
- Each `archive sync` reads that whole copy and the log since, so a large state needs a longer `--wait`.
- A restore to a time after the archive's last transaction is refused, and takes an ID instead. So does one to the end if the receipt is damaged. No new client can be named `archive`.
- A restore takes an ID if an earlier incarnation wrote after the newest. Another cluster's backup cannot be restored after `init --from`, so it needs new certificates.
- With several nodes, nothing retires past a hole in the archive's log.
- A node that has been cut off or behind for 10 s refuses members' and auditors' reads.
- A node serves only once it has heard a majority's clocks, and after `recover` only once the archive has answered.
- A slow procedure may hold its keys' writers for 5 s, within a ration, where it was 250 ms.
- Data that is set back on purpose needs `recover`.
- One node that finds the archive ahead stops all writes, so to give those commits up every node needs the new `url`, and that node or a majority must reach it. A leader that awaits its archive holds up all writes for 4 s, or for as long as no other node may go on.
- A node that comes back with an old `url` stops the cluster until it has the new one, or is gone and the leader has changed.
- After a plain `init`, a restore behind NAT or in a container needs `--here`.
- A new archive is begun only once a majority has reached it.
- A plain table of 0.1.0 whose name the ledger took can only be read, by admins and auditors, as `sys.plain.NAME`.
- A feed that is too old gets `UNAVAILABLE` from the Java client while a member is down.
- A follower that needs entries from a bad sector of its leader's log gets a checkpoint 10 s later, or up to 5 minutes later while the archive lacks that segment. A lone node's archive waits as long.
- Each sync of the log is followed by a look-up of its file's name. A lone node or a majority whose newest log file is deleted, or cannot be read at a start, waits for `recover`.
- A node whose log is deleted on a full disk does not stop on `SIGTERM` until there is room.
- While an activation is Pending, a member's read that its two rules differ on, or that needs an index or a query of only one version, gets `UNAVAILABLE`.
- A node with several log files that cannot be read does not start until they can, or its folder is emptied.
- A name in any voter's `node.toml` that was never a member's blocks a roll call. So do two non-voters that are down, and one delays it by 1 s.
- A member's query that only a Pending version has gets `UNAVAILABLE` until the activation is Committed.
- The last page of a ledger listing reads one more row, and its cursor is 28 bytes longer.
- A statement whose span has just ended waits for the bank's next entry, or up to 6 s, and up to 2 s more for its node to catch up. As a call it gets `UNAVAILABLE` meanwhile.

## Formats

The peer protocol went from 4 to 7. No stored format has changed its version since 9bd4e92, and older folders open as they are. The vote, a position, the entry after a recovery and the founding permit have optional new parts. New files are
`flushed`, `revoked`, `pins`, `callers`, `restored`, `log/newest-N`, `log/born-N`, `log/cut-N`, `pending-0`, `pending-1`, the engine's `reach`, the logbook, `archive/end`, the archive's `appends/`, `key/` and `offered/`, and two in an embedded store's folder. [Formats](../docs/internals/formats.md) describes the nodes' files.

## Heads, founding, dates and second links

Commit c013733b has all of 0.3.0's cures for losses and wrong answers up to then, and none of its speed work. It ran in turn with 0.2.0 on an otherwise idle machine (32 AMD EPYC cores),
with `bench steady --accounts 100000 --rate 40000 --seconds 20 --warm-up 25 --check-rows 5`. Each ran its own driver, on new seeds. No run had a violation, and all compared the replicas.

| Three runs | 0.2.0 | c013733b |
| --- | --- | --- |
| Excess p50, ms | 10.1, 10.0, 10.0 | 10.0, 10.4, 10.0 |
| Excess p99, ms | 47, 19, 18 | 81, 18, 18 |
| The leader, µs for a transaction | 49.0, 47.7, 46.3 | 49.3, 49.0, 45.6 |
| A follower, on average | 49.2, 48.1, 47.2 | 50.1, 51.0, 47.5 |
| The driver, with the client library | 99, 101, 98 | 113, 114, 109 |
| Bytes of log for a transaction | 506, 505, 505 | 507, 506, 506 |

The host withheld about 7% of the processor time in the first pair of runs, and under 1% in the others.
The nodes pay at most 2 to 3 µs, and no write waits longer. The client library paid 14 µs, which we had not expected: it parsed a head, and rebuilt its list of kept heads, for every message that reported a commit.

## The fixes of 0.4.0

The `docs/performance.md` of release 0.4.0 has the method. Each commit ran in turn with 7e9014ae, and no run had a violation.

| Commit | Excess p99 of each run, ms | 0.3.0 in turn | Leader's µs | 0.3.0 in turn |
| --- | --- | --- | --- | --- |
| 6c76ee55, on a noisy host | 33, 67, 23 | 16, 144, 16 | 39.5 (median) | 39.5 (median) |
| 8d666641 | 13.7, 12.3, 14.2 | 11.1, 12.1, 11.0 | 37.3, 38.4, 37.3 | 37.8, 37.0, 36.4 |
| ca14e290, the east region alone | 14.2, 13.4, 11.9 | 26.2, 11.3, 10.9 | Not kept | Not kept |
| ca14e290 | 12.2, 12.1, 12.3 | 11.4, 10.7, 10.4 | 37.7, 37.3, 37.3 | 37.4, 36.6, 36.0 |

The second commit signs a head with every reply that reports a commit, where nodes had signed ten a second. We feared that more than it deserved, since one signature serves all sessions and a whole entry. All fixes together cost a follower and the client about 2 µs each.

The first series at ca14e290 was repeated because only the end of its output was kept, which lacks the overall figures. The host was noisy in its first pair.
