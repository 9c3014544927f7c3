# The operator's day

**Decided:** Credit, freezes, revocations and cycles are built so that a transfer still has no read to validate. A hold's name serves once.
**Still holds:** Yes.
**Superseded by:** Nothing.

A transfer is four bounded adds ([the ledger's keys](ledger-layout.md)). Each feature here seems to add a read to it: is the bank frozen, is the payee revoked, what is the account's credit, which cycle is running. A read costs more than its look-up. The sequencer validates it, and a follower must send the whole call beside its run in case it has to run again, which doubles the message on the leader's link.

## Frozen and revoked banks

The options were counted. Only the last was built.

| Way | Cost or flaw |
| --- | --- |
| Read a row for each bank | Two more keys to validate beside five, and the call travels with every run |
| Add zero to a guard counter with a bound | No rerun, but two more keys, about 130 B more in each shipped run, and two more rows in the log unless the store drops them |
| Mark the position's counter, in its high bits or by its absence | Free, but `l.po` is a documented counter, and a payment within one bank does not touch it |
| Read the flag without validating it | Not serializable: a payment could get an ID after the freeze |
| **Settings tables** (ea0c402) | The window notes the last write to any setting. Reads come from a cache that starts afresh at that write, and the sequencer makes one comparison |

The price is that a freeze or a revocation makes every run in flight run again, once. That is why members cannot write a setting, and why grants, which they do write, stayed an ordinary table.

`ExecutorBench` (200,000 accounts, 1.6 million transactions of the reference mix), with 0.1.0's ledger jar and then 791b27f's on the same store, twice each: preparing allocated 5,600 to 5,700 B a transaction before and 6,200 B after, the closed holds below included. Sequencing allocated 1,844 B in both. The machine was loaded, and the times (12 µs before, 10 to 12 µs after) show only that no difference stands out from its noise.

## Credit

A bound cannot depend on a row without a read, so the credit is added into the available amount when it is set. Cutting it can then leave that amount below zero. This broke a hidden assumption: payments *to* an account used the same bound, "at least zero", and would have been declined. Credits now require only that the account exists, and a netting sums an account's legs before it picks the bound.

An audit could no longer call every negative amount a fault. Comparing with the highest credit ever given needs no read, but would excuse any later overdraft up to it. So `ledger.limit` reads the amount and stores how much too much was in use, and the audit allows only that.

## Cycles

Payments could carry their cycle, by a read or by a counter for each cycle. Instead a close scans the positions and stores how far each moved since the last close. The order of IDs does the rest. The scan loses races to payments, and wins its rerun by reserving the range, so payments between banks wait for that one run.

## Payments in commit order

A payment's key began with its arrival time. One that arrived earlier could commit later, behind a poller's cursor: 11 of 2,583 were missed in one run. Rereading the last seconds cannot mend that, since no limit holds on how long a request waits. A count of payments for each pair of banks would have told a poller what it lacks, for a fifth counter in every transfer. Payments are instead appended to record tables, whose keys the sequencer completes. That also lets one batch pay the same bank twice.

`since_ms` has no key to seek any more. It bisects on the rows' own times to five seconds earlier, and reads on from there.

The cursor on the last page and each payment's ID are given only with `follow`. They were to be given always, until a look at 0.1.0's Java records showed that they refuse a result with any field that they do not know.

A netting's share was one row of up to 10,000 legs. As JSON that passes the limit on a result, so one member could have blocked another's listing for good. Shares are now cut into rows of 64 legs.

## Who is short

A netting that read its balances could name the short ones, but would lose races on exactly the hot accounts that nettings touch. Only the sequencer sees the amounts at the moment of the decline, so a bound can ask it to list them. That costs nothing until a transaction declines. The list is stored with the request's outcome, so a duplicate gets the same. It travels beside the result and not in it, because 0.1.0's Java client fails on a decline with a second field.

## A hold's name

A late capture of a released hold was paid from a new hold of the same name. Nothing in a capture says which of the two it means, so the name has to stay taken.

| Way | Flaw |
| --- | --- |
| Taken for the retention of request IDs, then swept | A procedure does not know that retention, and a sweep is a scan from the head of a queue that every close would contend for |
| Hashes in a fixed number of slots, pruned when rewritten | Bounded, but at 4,800 holds a second a day's names are 250 B to rewrite at each close, from a cold read |
| **A row for good**, in `l.hc` | About 40 B of state for each hold, without end: 17 GB a day at that rate, before compression |

The last is the only one that is right however late the capture is. Its growth was too high a price, and the store now [forgets such names](periods.md#names-that-must-stay-taken-for-a-while) after the request retention.

## Grants

Withdrawing everything left the grants on single accounts in place. The converse was as bad: withdrawing one account did nothing while a grant on the whole bank stood. Letting the narrow row win would have changed the meaning of rows already stored, so that call is now declined.

## Importing

Refusing every bank that the cluster does not know would break the usual order, which is to import first and issue certificates later. Refusing any name one edit away from a known one would refuse `bank-011` after `bank-010`. So a missing or extra character, or a look-alike, stops the import, and other new banks are only listed.

After these checks, 48 of 64 variants of a sample file gave its totals, one with only a header gave none, and 15 were refused with the line and the cause. None was misread.

## Certificates

All nodes' certificates were issued in the same second, so a missed renewal cut every link at once. A fixed offset for each node fails when nodes are added or renewed on different days. Instead each new certificate takes the first expiry, a year or more ahead, that is two weeks from every other node's.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Certificates":

- If the archive does not get a revocation within 5 s, `cert revoke` exits with 7, but `replace` and `member` only warn.

From [ledger.md](../docs/ledger.md), "The operator's day":

- A sum over more than 20,000 holds or credit limits, or over about 32 MiB of holds and their messages, is left out, and so is `available` then.
- In `ledger lag`: A lag that began before its node started, or over an hour ago, is marked `at least`. With `--all` it also lists the banks that have taken none since the nodes started. It counts what the nodes have sent, so a bank that stops reading shows only once its connection's buffers are full.
