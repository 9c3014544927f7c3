# Only a member's latest boot counts

**Decided:** a member's boots are numbered; every node keeps each member's latest in its vote file, passes the list on, and ignores earlier ones.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

The [witness](rejoin-rule.md) shows that a disk is as its own machine left it. It cannot show that the member has not run
on another machine since. [A member that moved to a spare and back](bugs/moved-member-votes-with-its-old-disk.md) so voted
with an old disk. Only its peers can know.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Result |
| --- | --- |
| No witness: every start is unconfirmed | Safe, but a restart of two processes out of three would wait for the third machine |
| Check a vote against the log's boot entries | A boot that a roll call confirms has no entry, and can acknowledge a commit before any peer holds one. Entries are also trimmed |
| Tie the certificate to a machine | A lost disk would need `replace`, and so a majority, just when there may be none |
| Each member's latest boot, on every node's disk | Kept. One rule serves both ways of being confirmed |

## The rule

1. A new boot is numbered above all that its node knows of. A node that hears of a later boot of its own member takes a
   still later one and is unconfirmed. So an empty disk finds its number, and an outdated machine gives up its vote, by the same code.
2. A boot is confirmed only once every majority that includes its member also includes a node that has the boot on disk.
   A follower queues the vote file before the boot entry, so the majority that commits the entry has it. A roll call waits
   until enough answers say so.
3. Heartbeats, hellos, reports, vote requests and votes carry the whole list. A node that lost its disk so has the list again
   before it is confirmed.
4. Messages of an earlier boot are dropped, except that its hello is answered. A candidate strikes out a vote when a later
   voter's list supersedes it: among five, the candidate may be the one that never heard of the spare.

The list in memory also says how much committed log each boot has reported on its disk. A node that hears that it held more
than it does has been [set back](bugs/resumed-snapshot-votes.md), and is treated as in step 1.

A machine leaves the list once the last two lists of members lack it, so the list is as long as those.

## What it costs

- Each new boot makes every node write its vote file once: two syncs in the log's queue. Votes queued in a row are now written once.
- A heartbeat grows by about 25 bytes for each member. The effect on throughput was not measured.
- A roll call takes up to one more round of 40 ms. Among three nodes it also waits while a peer's disk is full or stalled,
  where an answer used to be enough. Five nodes can do without one such disk, and seven without two.
- A start on a spare that was heard of and never confirmed also costs the first machine its witness.
