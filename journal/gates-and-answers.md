# Named gates, and answers under the simulator

**Decided:** a rule that holds a write returns a `Gate`, which has metrics and a line in `status`. The code that decides a reply or a read is in `replica.answer`.
**Still holds:** yes.
**Superseded by:** nothing.

## Gates

A write met 34 rules that could hold or refuse it. Seven were terms of one boolean expression, and `status` called every queue `execution`.
When writes waited for minutes beside idle cores, nobody could see which rule held them.

Counting each time that a rule says no would measure how often it is asked. So every 5 ms the proposer asks which gate holds the first write of each identity's
line, and adds the line's length times the interval to that gate. The sum is in write-seconds, and divided by the writes it is the mean wait there. A write that passes costs nothing.

Three pairs became one gate each, and their bugs' tests kept their assertions.

| Were | Is |
| --- | --- |
| The node's credit; an identity's share of it | `credit`: an identity may hold no more than is free, which implies the first |
| Runs in the way; an identity's share of the executors | `executor_share`, which still has both conditions |
| 1 MiB of awaited results; a share of 32 MiB of results that await their commit | `results`: one sum, in which an awaited byte weighs 32 |

**Wrong guess.** The weight was first 16, since an identity may hold half of the 32 MiB. But awaited bytes are not taken from the common room, so the share was all
of it, and three tests failed. Taking them from the common room was no better: 180 banks would have shared 512 calls.

**Not done.** That leaves 31 rules, where 20 were wanted. Most of the rest guard different resources on different machines, and one name for several would only hide them again.
A second attempt found no further pair that one rule could replace. The race window seemed able to stand in for the bound on awaited results, but
[that bug's test](bugs/large-results-drop-forwarded-writes.md) has a bank whose writes are mostly payments, which the window exempts.

So the 31 rules were reported as 17 gates, one for each thing that an operator would look at. Most gates have one rule. These have several:

| Gate | Its rules |
| --- | --- |
| `behind` | Runs wait at 40,000 versions, and new writes are refused at 100,000 |
| `untaken_replies` | A session's pause; an identity's share of the buffers, and the hold on its writes past that share |
| `executor_share` | The share; the refusal of calls behind a blocked procedure |
| `leader` | Its disk is behind, its commits are, or its window is full. Replication's bounds show through the last two |
| `reruns` | Reservations, the ration of long holds, and the bound on a procedure's lapsed reruns. Large answers that wait for the link count here too |

A write that has queued for 8 s is refused by the gate that holds it. The quarantine of calls that kill a node has no gate, and nor have the client's limit on calls in flight, its detours and its retries.

### A third attempt

Two more rules went, which leaves 29.

| Were | Is |
| --- | --- |
| Runs wait at 40,000 versions behind; writes are refused at 100,000, or after a second without progress | `Lag`: one distance and one clock. Writes wait while the node is behind, and are refused once that has lasted a second. A node on a narrow link had held its queue for seconds between the two distances |
| The leader stops at 128 MiB that its disk lacks; it stops at a full window | The window alone. It cannot drain what the disk lacks, so it already bounds that |

These were thought through and not built. Each would either keep both rules under one name, or do harm.

| Merge | Why not |
| --- | --- |
| One delay-based window for each identity, in place of `link`, `flood`, `races` and `results` | Lost packets lengthen commits without any queue. With leader's runs weighted enough to hold a storm, 100 ms more would leave the largest bank about 1,000 writes a second |
| Credit that is freed when a proposal arrives, and so covers the link | Nothing would bound the calls that wait at the leader, so it would refuse writes that now wait |
| One budget for connections, writes, buffers and results | A bank at its share of writes could not read or connect to ask about them, and queued writes would hold their own start |
| The 8 s limit in place of the refusal of blocked calls | Clients would wait 8 s to learn that another node may serve them |
| Session credit in place of the detour's window | Credit cannot be taken back, so every idle session holds a burst. That was why the window was added |

## Answers

No in-process test ran the code that tells a client Committed, and the simulator had its own copy of a read. Now it drives the real classes.

| Class | The simulator's judge | Planted bug | Seeds run until one failed |
| --- | --- | --- | --- |
| `WriteCall` | What the real Java client tells its caller | `invalid-is-told-committed` | 11 |
| `ReadVersions` | The judges of reads, now also at a named version | `named-version-need-not-commit` | 3 |
| `ReadRights` | A right that flips with each move must hold at the watermark and in newer data | `rights-of-pending-data` | 2 |
| `PendingWrites` | A current read has every write that its node called Pending, or gives a notice | `read-misses-lost-write` | 11 |

A narrower bug, in which only the final status after a Pending reply is wrong, survived 400 seeds, so `WriteCallTest` checks that. The Java client's writes were undone only 31 times in 200 seeds.
The simulator revokes nobody, keeps no notices on disk, and takes the event loop's way for a get only as far as opening its version. `MemoryReadsTest`, `PooledWritesTest` and the tests on real nodes cover those.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [runbooks.md](../docs/runbooks.md), "Overload":

- Why writes wait at each gate, and what to look at:
- *`connections`:* They do not wait: a connection is closed, as its identity has its share of them, or its address has failed too many handshakes. A client that leaks connections, or a stranger.
- *`pacing`:* Their identity is refused, or polls, so often that its connections are read slowly. The time counted is that of connections. That client.
- *`session_credit`:* Their identity has a queue on this node, so they stay in the client. The time counted is that of sessions. The gate that holds that queue.
- *`memory`:* They do not wait, but are refused: their identity has its share of the memory for writes. A client that ignores its credit, or uses HTTPS.
- *`no_leader`:* The node knows no leader. [Leader changes](../docs/runbooks.md#leader-changes).
- *`behind`:* The node's state is too old to run them on. [Lagging replica](../docs/runbooks.md#lagging-replica).
- *`link`:* The way to the leader is full. That link's bandwidth and loss.
- *`credit`:* The leader grants this node no more. The leader's `limited_by`.
- *`executor_share`:* Slow calls of their identity or procedure hold its share of the executors. `tidemark top`.
- *`races`:* The leader is crowded with calls that it must run itself. `tidemark top`, for reruns.
- *`results`, `untaken_replies`:* Their identity awaits too many large results, or does not read its replies. That client.
- *`flood`:* Their identity sends more than commits without delaying others. That client.
- *`execution`:* No rule holds them, and the executors are busy. The node's processor and disk.
- *`leader`:* The leader has them, and lacks room in its window or log. The leader's `limited_by`.
- *`reruns`:* The leader must run them itself, as when their keys are contended. It refuses them if too many wait, or if they are too slow to have keys held. `tidemark top`, for the keys.
- *`conflicts`:* Their identity keeps losing conflicts, so its replies are spaced. That client's hot keys.
