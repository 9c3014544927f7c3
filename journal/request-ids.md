# Request IDs that are never forgotten, and whose time counts

**Decided:** an ID is forgotten only if it carries its own date, and only below a committed horizon; every other is kept for good as a hash.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Release 0.1.0 forgot every ID a day after its transaction, and refused a late resend only if the
client stated its first attempt beside the ID. Real nodes paid twice in three ways.

| How | Why |
| --- | --- |
| A resend after a weekend, with only `Idempotency-Key` | Nothing in the request showed its age |
| The leader's clock ran two days ahead for 16 minutes | The sweep asked "the leaders' clocks and the node's own", which on the leader are one clock |
| The same for 5 s, then a backup and a restore | A backup left out IDs by the leaders' clocks alone |

After any such jump the minute marks never advanced again, so nothing expired. And from the second day
the sweep's tombstones held the drain thread for seconds.

## What may be forgotten

| Option | Verdict |
| --- | --- |
| A longer retention | Moves the cliff |
| Demand the first attempt's time | A resend rebuilt after a crash states a new time. The Java client did just that for `withRequestId` |
| Read a time out of any ID that looks as if it had one, such as the 0.1.0 client's | Sixteen Base64 characters may be anybody's random ID, and would be refused as ancient |
| **Only a UUIDv7 or `YYYY-MM-DD/…` is dated; keep all else** | Chosen. The date is part of the ID, so a resend cannot change it |

A date in the future needs no refusal: the ID is simply kept until then. That also lets a bank put a
value date in its references.

## Who decides when

The first design had each engine derive a floor from the times in the batches, as 0.1.0 did. Replicas
then differ by their settings, and a digest has to guess what all of them still have. Making the floor
an ordinary row, the *horizon*, removed the clock from the engine altogether. It rolls back, travels
in backups and is the same at each version, with no code for any of that. Safety rests on that row
alone: a wrong time can make the store refuse too much, but never pay twice.

The time itself is the median of the nodes' wall clocks, carried forward on the monotonic clock.
Piggybacking it on heartbeats would have given it only to the leader, while followers run most
procedures and need it for the expiry of holds. So it has a small lane of its own. A median does not
help when one time server misleads every machine, so a seal also uses the earlier of its own time and
the previous seal's.

I had reasoned that a time which is too early is always safe, and took the lower clock when only a bare
majority reported. Seed 36 of `PeriodsTest` sealed a period under such a time, two days back, and
retired it at once when the third clock returned. Now a majority that disagrees supports no time.
Seed 9 then showed a paused node reading old reports as new ones, and again sealing too early. So a node
now asks, and ignores an answer that took over half a second.

## The row

The plan was a bare 96-bit hash for good, and the outcome elsewhere. That is two rows for each
transaction, and a late resend could then only be refused. Nearly all outcomes are "no result" or a
short reason, so the row keeps the transaction's ID, the fingerprint and up to 32 bytes of result.
A payment's resend gets its first outcome for ever, at about twice the bare hash's size. Longer results
go to the record, and leave with their period.

The hash is Murmur3, because every follower computes it on its core thread. It can be attacked, so the
caller's name stands in the key in full, and a collision harms only whoever made it.

## Calls that only read

40,000 `ledger.payments` calls left 2.5 GB of results on disk. Storing nothing for such a call is
wrong: a procedure that found nothing to do is reported Committed, and a delayed duplicate could then
find something. So the ID is kept, and a result only up to 1 KiB: at first I
dropped nearly all, and the outside check rightly objected that 0.1.0 promises a duplicate the same
answer. Beyond that size a resend reads again, and is refused if it
would write. The first version of that rewrote the row at each resend, which would have made digests at
past versions differ, as request rows have no undo records. The repeat now carries no ID.

## Many undated IDs

Nearly every look-up is for an ID that is absent, and `FamilyFilter` answers most of those from a
fixed share of memory. It is rebuilt after each start, at about a million IDs a second, and `bench size`
measures just after a start. So these figures are without it, which is also how a store runs once it has
more IDs than the filter can tell apart.

| Stored IDs | Engine | Executors | New IDs a second | Executor's time for each | Resend found, p99 |
| --- | --- | --- | --- | --- | --- |
| None | 716 MB | 4 | 231,000 | 16 µs | |
| 100 million | 716 MB | 4 | 83,000 and 90,000 | 43 and 38 µs | 0.24 ms |
| 100 million | 400 MB | 4 | 66,000 | 57 µs | 0.45 ms |
| **1 billion** | 4 GiB | 8 | **107,759** | 55 µs | **0.64 ms** |

The last is one run of 60 s at db7d08b1, on eight cores of a quiet machine whose 128 GiB could cache the
files. The others are from a busy one. An ID takes 37 bytes of disk, and a full merge as much again
while it runs. The process took 6.9 GB outside the heap, 2.8 more than the engine's budget.

I had blamed the disk. The profile says that the time goes into the filters of about 19 sorted runs,
a cache miss or two in each: with the same 100 million merged into two runs, a look-up took 3.5 µs.
Fewer runs would cost more merging, which is already 7 µs for each ID on every replica. In a cluster the
look-ups are spread over the followers and the merging is not, so the runs stay. Saving the filter at a
clean stop would flatter this benchmark, but at 20,000 undated IDs a second it is full within two days.

## Giving their disk back

At 20,000 a second undated IDs take 64 GB a day. The plan was an operator's `forget` of the old ones, which
would waive the promise for those. But they are sorted by hash, so "old" is spread over every file.

| Option | Judgement, by reasoning |
| --- | --- |
| Delete them through the log | As many writes again as the main job |
| Hide them by the horizon, and let each replica purge | A purge can race with a resend that writes the same key again |
| A generation in the key, as for remembered keys | Right, but each replica derives the key from the log, whose format would change, and every look-up would double |
| **Forget all of one identity's, and refuse its undated IDs from then on** | Chosen. No key is ever written again, whole files go, and no promise is waived |

So it helps only once a bank has moved to dated IDs. A file that also holds a neighbour's IDs stays.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "Request IDs":

- An ID that an earlier release ran in such a spelling, or in Latin-1, gets `REQUEST_EXPIRED` with that transaction. So does `Müller` if `M?ller` has run, as which the JDK's client sends it over HTTP/1.1. One that an earlier release stored so can still be resent, looked up and cancelled, in that same spelling. Half of a surrogate pair is refused too.
- For a call that wrote nothing and kept no result, a look-up gets `TOO_OLD` and a cancel `REQUEST_EXPIRED`. Both name its ID.
