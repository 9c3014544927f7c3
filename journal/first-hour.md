# The first hour

**Decided:** a command that could quietly do harm refuses, unless it is forced.
**Still holds:** yes.
**Superseded by:** [the log decides who counts](members-in-the-log.md), for replacing a machine.

**Problem.** Installing and operating had tests, but nobody had followed the manual from the archive,
and the systemd unit had never run. So we did, with the mistakes that users make, and fixed what got
in the way. The pattern in what we found: a command that succeeds while doing the wrong thing is
worse than any stack trace, so such commands now refuse, and `--force` overrides them.

## The trial

| | |
| --- | --- |
| Build | The archive of `f194914`, which had the fixes of a first pass on one machine |
| Machines | Four 8-core VMs in two regions, 20 ms apart: three nodes and an administrator |
| Software | A runtime made by `jlink`, with no compiler. systemd 252 as the init of a container on each VM, with a 4 GiB ext4 data volume |
| Load | `drill observe --rate 10000 --accounts 100000 --seconds 300 --seed 6104` |

| Under that load | Took | Longest gap in commits |
| --- | --- | --- |
| `transfer-leader` | | None of 150 ms |
| `systemctl restart` of each node, until `/readyz` | 18, 9 and 10 s | 227 ms |
| The leader's container killed and its disk erased; `replace` onto another machine | 32 s until confirmed | 511 ms |
| A node's certificate rotated, and the old one revoked | | None |
| `SIGKILL`, and a restart by systemd | | None |
| A data folder deleted | 19 s until ready | None |

3,038,877 writes were Committed, none was left unsettled, no read failed, and the checker found no
violation. Without load we also ran curl, grpcurl, YCSB's six workloads and the example's jar;
imported twelve small CSV files and one of 300,000 rows (14 s); audited; and took a backup of 1.4 GB
(18 s) and restored it into a new cluster (21 s). A majority was rebooted with one member gone, and
`recover` brought it back. Prometheus 2.42 evaluated the rules throughout.

A full disk, a frozen follower and a lost majority under load were tried on one machine, each node in
a mount namespace of its own.

Not seen: systemd as a machine's own init, and so a start at boot; a VM that was really destroyed;
more than three nodes on separate machines; and files saved by Excel itself. LibreOffice 7.4 wrote
the CSV files in several locales and encodings, and those in Excel's style were typed.

## Faults in the product

Those with "would" were found by reading the code or the rules once the trial had pointed there.

| What we did | What happened | Now |
| --- | --- | --- |
| Filled a node's disk for 45 s, then freed it | The node never drained again. RocksDB resumes only when its threads are idle, and it had been asked for 2,429 flushes, of which it failed one a second | A flush first checks that RocksDB has resumed. `DatabaseTest` hangs without that |
| The same | `/readyz` said 200 while the node applied nothing, and no alert covered it | Not ready; `TidemarkReplicaStuck`. `status` also names a full disk |
| Mistyped the name or number in `cert revoke` | "revoked", and the real certificate lived on | Refused unless the folder issued it; `cert list` |
| Rotated a node's certificate, and copied the key as root | The node kept its old one, which the next step would revoke | `revoke` first asks the node which one it shows |
| Gave `replace` the wrong node | It would shut out a healthy one | Refused while the node answers |
| Replaced a machine after a rotation | Only the newest certificate would be revoked | All of that node's are |
| Listed a file that is no jar under `applications` | The node started without a word | It stops, and logs what it loads |
| Read the alert rules against a follower's metrics | One follower that is cut off would page for the whole cluster | Only the leader's view counts; `promtool` tests the rules |
| Took a backup | It would come from the nearest node, leader or not | From a follower |
| Replaced a machine under `drill observe` | It waited at the old address, and reported two violations (seed 6102) | It rereads `cluster.json` |

The full disk was missed by `chaos`, which fakes the error, and needs a compaction to meet it: a
second try after the fix (seed 6105, no violation) did not reach that state. The first run (seed 6103)
reported 4,399 violations. The one that we traced came from a write whose outcome the stuck node
never told, so that the checker's model lacked it. The checker gave up on all nodes once one had not
answered, and now gives up only on that one.

That record is gone, so we froze a follower's drain in a scratch build (three nodes, 1,500/s, seed 7108).
The old checker reported 15,988 violations. The new one reported two, both that the frozen node did not
answer. Its own record, less the 141 writes that it sent while settling, gave 31,293.

## Friction

| What got in the way | Now |
| --- | --- |
| The only documented way to an archive ran every test | `bin/archive` |
| Without `--data`, `init` put the data under `/etc`, which the unit may not write | `/var/lib/tidemark/NODE` |
| `init` took a loopback host among others, and one data folder for two nodes | Refused |
| A taken port, a second start and a `/tmp` mounted `noexec` each gave a stack trace | One line each |
| A foreign certificate gave a TLS alert code | The files are checked first, also for expiry |
| A start was silent for 11 s while the JVM touched its heap | The launcher speaks first. A mistyped setting is still named only after that |
| `cert` and `replace` ignored `TIDEMARK_DIR`; there was no `--version` | Mended |
| Without a leader, `status` gave silent nodes a lag of 0 | "no answer" |
| An accounting format's `$-` was a bad row, and an `.xlsx` was blamed on its encoding | Zero; "save its sheet as CSV" |
| The manual had no commands for installing a node's files, and no Prometheus set-up | Added |
| Local clusters ran without the launcher's `GLIBC_TUNABLES` | Both read `conf/node.env` |

Left as it is: a node whose engine is stuck but whose log still syncs counts toward "Survives", which
is true of durability but not of reads.

## Seven nodes at 40,000 a second

`bin/tidemark drill operations --rate 40000`, on one 32-core VM that other work shared. Gaps are the
longest in each step.

| Commit, seed | Load average | Committed | Unsettled | Violations | Hand-over | Rolling restart | Replacement |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `15e98e3`, 6101 | 30 to 41 | 7,708,733 | 0 | 0 | 824 ms | 373 ms, in 131 s | 24 ms, in 32 s |
| `c8c69c1`, 6106 | 19 to over 57 | 11,662,603 | 0 | 0 | 2,018 ms | 642 ms, in 215 s | 15 ms, in 45 s |

No settlement failed, but they waited. The first hand-over, to a node in the far region, caused the
longest gap both times, and waits were back to normal only 27 s and 130 s later, with the other steps
going on meanwhile. In the second run the lead had also gone back to its old holder within 6 s. We
did not separate the busy machine's share of this from the product's.
