# Lapsing holds, statements and `top`

**Decided:** None of them adds a read or an index to a payment. The leader sweeps open holds, a statement counts back from the present balance, and `top` is the difference between two statuses.
**Still holds:** Yes, but for how late a hold lapses.
**Superseded by:** [A whole day](whole-day.md), in part: the sweep looks ahead, and statements reach the archive. [An index](record-index.md) now has the sums by which a statement counts back.

The options below were counted, and only the chosen ones were built.

## Holds that lapse

| Way | Cost or flaw |
| --- | --- |
| A table ordered by expiry | A put and a delete for every hold with an expiry. Its head is all deleted keys, so it needs a cursor, and a hold that waited in a queue can commit behind that cursor. Holds of 0.1.0 would need a migration |
| Free the funds when the payer next needs them | A transfer would have to read |
| **Sweep the open holds** | Nothing on the write path, and old holds are covered. Lateness grows with the number of open holds |

The sweeper rests 19 times as long as each page took, so it is bounded by time and not by rows: a run of deleted keys slows the sweep and not the node.

Measured on a three-node demo at 5,000 transactions a second, on a shared machine, so only as a hint:

| Open holds | From the expiry until the funds were back |
| --- | --- |
| About 900 | 0.1 to 0.4 s; the sweeper took 1% of a core |
| 200,000 | 16 to 19 s |
| The same, and 30,000 more that expired at once | 11 s for the last |

That is over 4 µs a row, where 1 had been guessed. A network that keeps millions of holds open would want the table ordered by expiry after all, with this sweep behind it.

A lapse races with the parties. Without more, a late capture would get `hold_expired` or `no_such_hold` by chance, and a bank's own `ledger.expire` would begin to fail. So a lapsed hold stays in `l.hl` for a day and answers as before. A second sweep removes it.

How a hold ended is a row in a record table under both banks, which leaves with its period. That is one more append for each hold that ends.

## Calls between procedures

An application may write only its own tables, so `tx.call` switches the writer for the length of the call. The trap is a caught decline: a transfer has added to both balances before it finds that the payer is frozen. With no savepoints, the caller could have committed half of it. So a failure in a call decides the outcome whether it is caught or not, as a failure in the store already did.

## Statements

A payment stores no balance, because it reads none, and lies under its two banks, so a bank's entries are in 362 ranges when there are 180 banks.

| Way to the opening balance | Flaw |
| --- | --- |
| Add up from the account's opening | Reaches into the archive from the second day |
| Read the balance at the cycle's closing ID | Only while the history has that version, and a time has no ID |
| Store every balance at each close | Every account in one transaction |
| **Page on to the present, and count back** | The balances come last, and an old span pays for all that followed it |

The sums travel in the cursor, so any node serves any page. A page merges the ranges, reading two rows ahead in each and doubling that for those it takes from.

The first version passed its tests and failed on the demo: a search by time took more than a transaction's 1,000 ranges. A query is never validated, so it no longer notes its ranges. Its result is never stored, so that may now be 1 MiB: a page of 64 KiB held about 80 entries. A bank's cycle of 40,800 entries then took 5 s instead of 13, on the same demo.

Times are only roughly in commit order. Filtering by time would give a set of entries that never was a stretch of the history, and so has no true opening balance. A time is instead a cut: before the bank's first entry that arrived at or after it.

Queries run in the current view by default, which exposed a gap in every listing: a cursor taken from a Pending row lies beyond the rows that replace it after a rollback. A cursor now names its last row's transaction, and is refused by a version that lacks it.

A cursor also shows whose row the merge stopped at, which may be another account's. So a grant on one account gives no statement.

## `top`

The operations port asks for no certificate, so a bank's figures cannot be metrics. The first plan was a built-in query, as for `hot`. But a result is 64 KiB, and a node that is not caught up serves none, which is when an operator looks. They are part of the status instead, on request.

A write costs two readings of the clock, two map look-ups and four additions to striped counters. The age of the oldest Pending version costs it nothing: a chore notes the applied position ten times a second.

The dashboard's test gives a real node's samples to `promtool`, which runs each query in Prometheus's own engine and must find a number. Grafana itself is not run.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "Statements":

- In CSV, control characters are `\xNN`, and text that a spreadsheet would convert gets an apostrophe: any that does not start with a letter, every `txid` among it (`'2.190`), and what looks like a date or a boolean (`'mar/1`). So does a formula after a semicolon (`a;'=1+1`).
