# Why is a payment slow?

## The problem

With four of seven nodes stalling, waits rose from 20 ms to 450, and `status` said "Limited by nothing". It named only what *stops* writes, or a gate with over 1,000 of them.
No alert watched the wait, and only a bank itself could look up its request.

## The design

Nodes measure (`server/vitals`), and the command line judges (`cli/slowness/Diagnosis`, a pure function). A cause shows only beside the other nodes' figures.

| Decision | Chosen | Passed over, and why |
| --- | --- | --- |
| Where rates come from | Each node keeps the median of its last five seconds | Two rounds a second apart, as `top` does: every `status` would take a second more, and one hiccup would be a cause |
| Which question carries it | Optional parts of the status request | A new operation: a status works without a majority and despite heads, and 0.4.0 simply leaves the parts out |
| Another bank's look-up | An operation of its own | A field on the present look-up: 0.4.0 would ignore it, and answer for the administrator's own request |
| The record of slow writes | Encoded notes in 8 KiB pages, each one identity's; the largest holder loses its oldest | One ring: a flood's refusals would push out the one note that somebody asks about |
| When all writes are slow | An hour of vitals, found by the write's ID or time, and judged by the same function | Notes alone: 16 MiB last about 15 s at a node's share of the peak |
| The replica that a commit waited for | The leader looks at the voters' positions ten times a second, only while commits are slow | A hook where the watermark moves: exact, but on the hottest thread. Voters that finish within the same 100 ms are all named |

A note never decides an outcome, since a later, quick attempt leaves none. The look-up or the ID's status does.

## Wrong guesses

- **A starved node can be asked.** Left 2% of a core, it did not finish a TLS handshake in 1.5 s, so it gave no figures, and `status` blamed a link. Its open links still carry a small message, so each node now tells its peers how its machine fares.
- **The smoothed round trip will do.** It named a slow link for 15 s after a starvation had ended, and 14 s after the link was mended (with the tests' 2 s lease). The median of the raw hellos clears in 4 to 5 s, and finds the fault in 5 s where the least of the smoothed ones took 7.
- **A flood is a queue that the proposer calls late.** That flag flickers, as the client's credit keeps emptying the queue. The sender's share of the time waited (Little's law) was 97 to 100% throughout.
- **A slow link is slow whoever is at its ends.** Nodes that waited for cores 45% of the time added over 30 ms to round trips, and the false link then hid a flood. Such ends get a margin of 150 ms.
- **A queue that is one bank's is a flood.** On a machine so crowded that every write took 6 s, two ordinary banks were named, as each had a node mostly to itself. A flood must also wait 1.5 times as long as the others.
- Two counts shared the name `races`, so after one hot key the total was shown as a rate for good. Only the test's "nothing in between" found that.
- A napping thread of its own measured pauses at 5.5 ms of processor a second. The hand-over's `PauseWatch` arrived meanwhile, and now serves both.

## Measured

`SlownessIT`, three nodes and the test on four shared cores, from the fault until `status` names it, over four runs: disk 1.7 to 4.0 s, starved node 3.2 to 6.4, link 5.1 to 6.1, hot key 3.1 to 4.3, flood 2.7 to 5.8.

A write that goes well costs three stores and a few comparisons, and no further reading of a clock. A noted one costs one small protobuf and a lock. The sampling thread took 2.5 ms a second on an idle node, before it was compiled: 0.1% of what a follower uses at the peak. The cost was not measured on whole nodes at the peak, where 1% is within the noise of a run.

## Open

- The thresholds have not met seven machines at the peak. Run `status` throughout `drill grey`, and see that each fault is named and nothing else.
- A lossy link leaves the median round trip alone, and a narrow one shows only if proposals queue for it or its hellos are delayed. A follower that merely falls behind is not named.
- A link that stays slow for two hours becomes usual.
- `explain TXID` knows of a decline only from a note. The log has the verdict, and could be asked.
- A write that has no ID yet, or is Pending, has no note until it ends, so its request ID finds nothing.
- The console is not built. It needs `Survey.ask` once a second, and can serve `ClusterStatus`, `Top` and `WriteStory` as they are: all are records that print as JSON. `Vitals.links` has its map's round trips, and `Support.history` the last hour for its plots.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [runbooks.md](../docs/runbooks.md), "Slow payments":

- `status` names each `kind` of cause at these thresholds:
- *`processor`:* The process stands still for 25% of the time, or a thread of the write path waits for a core for 40%. Or the node is 90% busy, and writes queue for it.
- *`disk`:* A sync takes 50 ms, or 10 ms and five times the others'. Or the disk has stalled, or compaction is behind.
- *`link`:* A round trip takes 30 ms more than 1.5 times the least of the last hour or two, or writes queue for the way to the leader.
- *`hot_key`:* 20 races are lost a second, and that is a tenth of all writes or the losers wait.
- *`flood`:* One bank has four fifths of a node's refusals for load, or of its queue while others wait less.
- *`gate`:* Writes wait 30 ms at a gate, for none of these causes.

From [runbooks.md](../docs/runbooks.md), "Stuck payments":

- `explain` prints these lines:
- *`Attempt`:* Which node took the write. If it took 200 ms, the time in each stage and the gate that held it.
- *`Waits for`, `Waited for`:* The voters that lack it, or those whose disks completed the majority.
- *`Waits then`, `Slow then`:* What `status` would have said at the time, for up to an hour.
- Each node notes its slow, declined, refused and Invalid writes in at most 16 MiB of memory, which holds about 200,000 until it restarts. The bank with the most notes loses its oldest. A note has no amount or message.
