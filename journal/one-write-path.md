# One write path

**Decided:** every node proposes its own writes, in whole batches, under credit from the leader. Both
ends are pure and run in the simulator.
**Still holds:** yes.
**Superseded by:** [where a write's time goes](followers-at-peak.md), for the length of the wait.

## The problem

At market close nearly every write of 0.1.0 went through a follower, by a protocol that had grown in
the client port and the peer links. It had fourteen gates, seven deliberate waits and three meanings of
"busy", ran on real clocks, and was not simulated. A patch that answered Committed as soon as the leader
gave an ID passed all 605 in-process tests. The gates also had faults of their own:

- They charged a write by its request. 500 tiny calls that each wrote 8 MiB ran the leader out of heap.
- They held a flood by not reading its session, so that bank's reads and status questions hung too.
- 32 calls of a procedure that blocks took every executor, while `status` said that writes were possible.
- A run that went stale in a backlog was sent to the leader to run, as was every resend. A slowdown so fed itself.

## What took the place of what

The gains are those of the older pages. The removals were timed together, not one by one.

| Removed | Had gained | Now |
| --- | --- | --- |
| Clients moved to followers above 25,000 writes a second | Excess p99 from 150 to 39 ms ([market close](market-close.md)) | They always write through a near follower. A quiet cluster pays a hop inside the region |
| The event loops' 1 ms beat | The loops' CPU from 29 to 25 µs a write at 40,000 a second, and 17 to 15.5 at 90,000 ([transport](front-transport.md)) | Nothing. The leader's loops see no writes, and executors are still woken once a millisecond |
| The forwarder's 0.6 and 1 ms | One message a millisecond to the leader | The proposer's 1 ms, which comes *before* the runs, so they are fresher and one wake-up serves all |
| `Throttle`: ten constants, on the leader only | Other banks' excess p99 of 35 to 41 ms in a flood ([admission](admission.md)) | One formula, at the node that has the flood. See below |
| `Credit` (4,096 for an identity), the forwarder's 8,192, the intake's gate | Runs that did not go stale; bounded memory | Bytes of credit from the leader, charged by what a run came to |
| Holding a session back | No refusals in a flood | Credit for each session. Nothing stops reads |
| The leader's second admission, with a ticket, a waiter and a reply for each write | | A receipt for each proposal. Writes that pass share one answer |
| A pool that read `/proc` to decide how many threads may run | Executors did not starve the core thread | A fixed pool. One more thread starts each millisecond while work waits, up to half of the cores, and niced spare ones only while those wait |
| `Finals` on each event loop | A rollback woke few threads ([waiting clients](waiting-clients.md)) | One place for waiters, woken once. The core thread still does nothing for each |

## Choices

**A lock, not a thread.** A proposer that one thread owns would be purer, but adds two hand-overs to
every batch. Worse, credit must be checked as each call is taken, because only a run shows what a call
writes. So executors take one call at a time under a lock that the core thread never touches.

**A proposal's name is not in the log.** The plan was to record term, boot and number in each entry, so
that a proposer could see after a failover which of its writes got in. Losers get their IDs later and
in other entries, so it would have been a mark for each write. Two things that the log has anyway prove
as much. A proposal that was sent when the log had reached `h` can only have IDs above `h`, so it is
absent if its term ended there: that covers all that is sent while the leader is dead. And a request ID
is its own mark. What remains is a write without one, sent in the dead leader's last round trip. It is
`UNKNOWN`, as it was.

**Credit is a window, not a running total.** A total cannot be taken back. To keep a burst from waiting
it must be generous, and then nothing shortens the queue once the leader is the limit. The leader sends
how much a node may have unanswered, and the newest message counts. Sessions do get a total, as their
queue is on the node itself.

**Isolation is by delay, and credit is not.** Credit that shrank with the time to commit would stop the
leader from running 60,000 versions ahead of a slow link. So the leader's credit only bounds memory, and
each proposer holds a dominant identity to `rate × least delay + 1,024` writes, which is FAST TCP's rule.
In the simulator, with a flood of 60,000 on a link of 2 MB/s, another identity waits 24 to 80 ms against
23 without it.

**Invalid is still told.** The proposer could offer an undone write again. But its client may have been
given the ID, for example in a timeout, and would then see money move after Invalid.

## Measured

Seven 8-core machines at an MTU of 8,500, in turn with 0.1.0, in single runs. The machines differ, so
only figures in one row compare.

| Run | Commit | This path | 0.1.0 |
| --- | --- | --- | --- |
| `market-close`: excess p50 / p99, ms | `c3ac6d2` | 21 / 51 | 22 / 50 |
| The same on faster machines, with the proposer's wait at 1 ms; at 2 ms | `c3ac6d2` | 15.5 / 34; 16.8 / 33 | |
| `overload`: commits a second; other banks' wait p99 before and during, ms | `36a6418` | 133,000; 129 and 142 | 77,000; 133 and 136 |
| `kv` at 22,000 a second: p50 / p99, ms | `112bc83` | 53 / 128 | 929 / 4,727 |
| 120,000 a second with one weak follower: p50 / p99, ms | `112bc83` | 169 / 5,726 | 54 / 186 |
| `bulk`: transfers a second | `112bc83` | 182,000 | 270,000 |
| `bulk`, once a flood needed a margin | Later | 239,000 | 270,000 |
| The leader frozen at 90,000 a second, on slow machines: longest wait, s | Before; after the cut in session credit | 28; 12.7 | 18 |

The weak follower, `bulk`, and a failover after which the east never caught up, led to the last three
entries below. Since then a node whose own executors, link or lag hold writes up reports a load of 100,
and a session's credit shrinks once its queue has stood for 20 ms. The first of those is not measured.

## Wrong guesses

- **"One wait is enough."** The first version (`c1cdab5`) had no spacing of entries, only group commit
  on the leader's own sync. It also answered each proposal up to three times, and sent it again after
  10 ms over the round trip. On seven 8-core machines at 90,000 a second it was far worse than 0.1.0. The
  leader is short of packets and wake-ups, and a queue on its link made every follower send twice.

  | East's wait at 90,000 a second, ms, range over 5 s slices; single runs | p50 | p99 |
  | --- | --- | --- |
  | 0.1.0 | 42 | about 70 |
  | `c1cdab5`, the same machines | 65 to 250 | 240 to 1,050 |
  | Answers ride on watermarks, resends after 100 ms, entries 1 ms apart | 43 to 57 | 90 to 134 |
  | The same, 2 ms apart | 39 to 44 | 75 to 128 |

  So the path has a second wait. Entries are an eighth of a commit's time apart, and at most 2 ms.
- **"Decoding on the core thread is free, as it leaves the objects in its cache."** It took 4.6 points of
  the leader's profile and saved 0.9 of prefetching. The core went from 50% to 67% busy. The thread that
  receives a proposal decodes it now.
- **"A follower without a lease should name no leader."** After an election the leader has its lease
  first, so every client moved its backlog there. A follower now names it at once.
- **"A write that is proved absent may be refused."** The drills' checker showed its first offer in a
  current read on the old leader. A write that was left unanswered is now never refused, and never called
  a duplicate of itself.
- **"The kernel can sort out spare executors."** With a backlog all 32 woke, most of them niced, and a
  third of their time went on the proposer's lock and on sending small batches. A spare one now starts only while others
  have been in one run for over 80 µs, and stops at its first quick run.
- **"The leader's credit bounds the queues."** It sees only its own. When one follower was left for a
  whole region, that follower held 33,000 writes with 115 in its fair queue, and went on granting its
  sessions credit for them. A node now bounds what it has on the link by the same rule of least delay, and
  a client that is out of credit turns to a farther follower that is less busy.
- **"A flood is whoever has the most under way."** Two equally heavy banks on one follower then held each
  other back. A flood must now have a quarter more than all the others together.

## Not done

- **Validation in place.** The leader keeps nothing for a write that has passed, but it still decodes each
  run into about 25 objects. That is under 5% of its CPU, and a flat validator would be a second copy of
  the sequencer's rules.
- **A smaller path.** The stops at which something is decided are eleven. With the threads that only
  move frames, and the application's, they are 19, where 0.1.0 had 21. The code is larger than what it replaced, as
  resending, failover and the watchdog are new.

## Planted bugs

At `bd9a5af`, by `testing/sim/plant-bugs`, until 20 seeds failed or 4,000 had run. Any change to the
simulator renumbers its seeds.

| Patch | The bug | Failed seeds | First | Caught by |
| --- | --- | --- | --- | --- |
| `committed-too-early` | A proposer answers Committed as soon as the leader gives an ID | 23 of 24 | 1 | `STATUS_MOVES_FORWARD` |
| `watermark-of-any-term` | A leader's watermark settles IDs that another term's leader gave | 20 of 1,202 | 33 | `STATUS_MOVES_FORWARD` |
| `reply-before-apply` | A follower answers Committed before its own reads show the write, unasked | 22 of 26 | 1 | `OWN_WRITES` |
| `pending-after-committed` | A follower says Pending of a duplicate that the leader has called Committed | 9 of 4,000 | 180 | `STATUS_MOVES_FORWARD` |
| `repeat-not-dropped` | The leader sequences a proposal again when it is sent again | 21 of 170 | 12 | `ONCE_ONLY` |
| `late-repeat-not-dropped` | The leader sequences a repeat that comes after it has forgotten the receipt | 6 of 4,000 | 425 | `ONCE_ONLY` |
| `offer-again-unproved` | A proposer offers a new leader all that the old one left unanswered | 20 of 1,807 | 132 | `ONCE_ONLY` |
| `refuse-after-offer` | A write that a leader never answered is said to be refused | 20 of 134 | 3 | `ONCE_ONLY` |
| `run-from-any-term` | A run outlives its term, and the leader does not check its version's term | 10 of 4,000 | 98 | `ONCE_ONLY`, `PROGRESS` |
| `sequence-without-lease` | A leader gives IDs without its lease | 20 of 1,564 | 113 | `INVALID_IS_GONE` |
| `never-propose-again` | A proposal that is lost is never sent again | 22 of 126 | 5 | `PROGRESS` |
| `duplicate-before-commit` | A follower answers a resend from its own window, as Committed | 20 of 95 | 3 | `STATUS_MOVES_FORWARD` |

A thirteenth, a proposer that takes answers meant for its node's last process, survived 4,000 seeds: the
old process's numbers are far above the new one's by then. `WritePathTest` covers it instead.

The simulator used to learn which request a transaction was from the answers. Answers can now be lost,
so it reads that from the log's entries, which is also the stronger check.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [architecture.md](../docs/internals/architecture.md), "The path of a transfer":

| | Node, thread | Class | What happens |
| --- | --- | --- | --- |
| 1 | Client, the caller's | `TidemarkClient` | The call is handed to the client's loop |
| 2 | Client, its loop | `Scheduler`, `Link` | The write is sent if its session has credit. A backlog waits here, in order |
| 3 | F, `front` | `Session` or `HttpApi`, `WriteCall` | The certificate names the caller, who must not be revoked, and whose share of the memory is charged. All writes that the event loop has read in one turn go to the `Proposer` together |
| 4 | F, `executor` | `Dispatcher`, `Runner`, `Preparer` | The executor takes a batch, in which identities have turns as far as the [gates](../docs/runbooks.md#overload) allow. Each request ID is looked up and each procedure runs on a snapshot; all disk reads happen here. The executor sends the runs as one `Proposal`. While writes stream in and `front` has no beat, it then rests, so that the next ones share a proposal. A write on an idle node waits for nothing |
| 5 | L, `core` | `WritePath`, `Sequencer` | A repeated proposal is dropped. Reads are validated, bounds are checked, and IDs and a [date](../docs/time.md#dates) are given. The writes enter the window, **Pending**, and the log. Under load, entries are on average [0.5 to 2 ms apart](../docs/internals/consensus.md#routes) |
| 6 | L, `core` or `peer-packer` | `ConsensusLanes` | The entry is encoded, and sent [straight or through relays](../docs/internals/consensus.md#routes). `core` also sends F the IDs and new credit |
| 7 | F, `core` | `Proposer`, `Replies` | The write now waits under its ID. A client that asked for Pending is answered, as in steps 14 to 16, once F has applied the entry |
| 8 | A relay, `core` | `ConsensusLanes` | It passes the entry on before it expands its own copy |
| 9 | V, `core` | `Follower`, `Applier` | The entry is expanded, there or on `peer-packer`, and is added to the log and the window |
| 10 | V, `log-writer` | `LogWriter` | It is synced |
| 11 | V, `core` | `Follower` | It is acknowledged |
| 12 | L, `core` | `Leader`, `ProposalDeduplicator` | A majority has it, so the watermark moves: **Committed**. F is sent the watermark |
| 13 | F, `core` | `Proposer`, `Replies` | The watermark settles the write. If the client reads from F without naming its ID, this waits until F has applied the commit |
| 14 | F, `front` | `WriteCall`, `Outbox` | Each event loop is woken once for all that the watermark settled, and sends each session one message |
| 15 | Client, its loop | `Link` | The reply is matched with its call |
| 16 | Client, the caller's | `TidemarkClient` | The call returns |

Between nodes, `core` reads the sockets, and whichever thread has a message encrypts and writes it. Later, on every node,
the `drain` thread moves committed writes to the engine, coalesced by key.

A transfer reads nothing: it adds to four counters, and step 5 checks the funds. L keeps the counters that it wrote in its term, and F can tell which from
the log, so step 4 fetches only the others. If F was wrong, L looks in its caches, or else returns the run. A procedure that did
read, and [lost a race](../docs/transactions.md#lost-races), leaves its batch and runs again on L with its keys
reserved. A write that F cannot run early travels in the batch as a request, and L's proposer runs it.

Every run reaches the sequencer in one *flat form*: bytes that list what it read and would write. The sequencer validates them where they lie, as a `FlatRun`,
and copies from them into the window and the entry. Record rows stay in the entry, where the window finds them by their sequence numbers. A follower's run becomes objects on L only if it has to wait or does not end as it was proposed. The
leader's own runs, reruns and the embedded store use the same form and the same validator.

#### Credit

| Who grants | To whom | How much |
| --- | --- | --- |
| The leader, with each answer | Each node | An equal part of the least room in its window, log and replication, less what waits for the sequencer |
| A node's proposer | Each identity, in turn | No more than is still free. A write is charged by the bytes that its run came to |
| A node, with each message | Each session | Enough to keep the identity's queue short |

Credit never holds up a read or a status question. [Limits](../docs/limits.md#sharing-a-node) has the figures.

#### When the leader changes

A proposal is named by its term, its proposer's boot and its number. One that is overdue is sent again,
and the leader of that term drops repeats. Once a later term has a commit, the proposer settles what
was never answered. After a hand-over it first waits up to 1.5 s for the old leader's answers.

| The write | Becomes |
| --- | --- |
| Was sent after the point at which the old term's log ended, or was returned by the old leader | Offered to the new leader |
| Otherwise, has a request ID | Offered again. If the log turns out to have it, `UNKNOWN`, and a resend gets its outcome |
| Otherwise | `UNKNOWN` |

A write that was left unanswered is never refused afterwards, only `UNKNOWN`. One whose ID the proposer
knows is never offered again: its client is told Committed or Invalid.

Above, F is the follower to which the client writes, L is the leader, and V is each voter.
