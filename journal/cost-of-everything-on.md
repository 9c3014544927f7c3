# What the archive and the events cost together

**Decided:** the tail wakes the feeds once for a round's spans, and a client moves its feeds off the leader.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

With `--full`, [the rig](rig.md) should hold 1.5 times what release 0.4.0 does. Before these changes it held 154,000 a second twice, against 114,000 and 121,000: **1.35 and 1.27 times.** In a third pair the host withheld time, and 0.4.0 did not finish.

The follower is the limit. It took 27 to 28 µs a transaction, of which the feeds took 2.7 and the client port 5.2 to 5.9. The port takes 3.0 without events, at 195,000 a second. A node that only reads the archive back takes [0.7](engine-cost.md#the-archive).

## What was found

| Finding | Change | Gain |
| --- | --- | --- |
| A round of the tail has a span for each MiB of log, which is three at 150,000 a second. It woke the feeds after each, so a quick feed sent a page for each | They are woken at the round's end, or after 4 MiB | **None shown for the whole node.** In one pair at 140,000 a second on a slow host, where both builds failed, the follower's feeds and port took 8.4 µs before and 7.8 after, and the whole follower 33.2 and 33.7. Other changes lay between the two. It stays because it only removes pages |
| On seven machines at 90,000 a second, the leader served more events than any follower. Its feeds and tail were 10% of its time, and sending their pages about 3% more. A feed stayed wherever it had opened | A feed leaves the leader if its client writes through a follower that is as near and lags no more. That waits for 3 s after an election | Not timed. The rig's banks never use the leader |

## What gained nothing

A program decoded a real log, made the events of 45 banks from it, and wrote their pages. It took 0.5, 1.5 and 0.4 µs a transaction for those three, with 0.78 events for each. The noise was a tenth, so the second is given over the first, which no try changed. Each had three runs.

| Try | Making events, over decoding | Writing pages |
| --- | --- | --- |
| As it is | 3.0 to 3.1 | 0.40 to 0.44 µs |
| Fetch the rows of the next 32 events together | 3.0 to 3.1 | The same |
| Also join an event's JSON without a copy | 2.8 to 3.1, with a tenth less garbage | 0.40 to 0.51 |

Both are in the commit "Fetch events' rows ahead, and join their JSON without a copy", which was reverted.

## What stands in the way

The profile is flat. An event of about 550 bytes makes 3.4 KB of garbage: its row, a copy of the value, the ledger's record with its strings, the JSON twice, and the message. In a step that failed, the follower's collector took 2.2 µs, against 1.1 in those that held.
Writing a row straight into a page's bytes would spare most of that, and the port would no longer walk cold messages. It needs another way for an application to describe its events, and was not built.
