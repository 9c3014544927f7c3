# A whole day from the release archive

**Decided:** An operator sees the funds and holds of a bank only while it is frozen. A statement has all the entries of its span or fails, and the command reads the archived part itself. The sweep notes what falls due soon.
**Still holds:** Yes.
**Superseded by:** Nothing.

## The trial

It used the release archive and its manual, and no source. Three nodes and one client machine had 3 cores each, and no injected delay. Five banks, one with its own key, had 2,010 accounts. They paid over HTTPS from Python on 45 connections, about 1,300 requests a second: 80% transfers, 12% holds and 8% batches. Each wrote its own books from the replies alone.

| Step | What happened |
| --- | --- |
| Set up, import, fund, give credit | Worked as written, at the first attempt |
| About 90 mistaken or prying requests | None moved money or showed another bank's business. Nearly all errors named the field |
| Kill the leader | 15 requests were in doubt. Each was resent, looked up or cancelled; the seven whose times were read took 0.55 to 0.75 s in all |
| A default | Could not be done by the operator alone: see below |
| Net, and close under load | Worked |
| Reconcile | All 291,699 entries matched, as did each bank's balances and position, for the cycle and for all time |
| Statements | A cycle of 35,000 entries took 1 s over HTTPS, and 3.5 s by the command |
| `ledger audit --full`, `compare` | Balanced; the restarted node agreed |

The trial took eight minutes, two and a half of them under load. It says nothing about capacity.

## What it found

| Fault | Mend |
| --- | --- |
| The operator may release any hold and defund any account, but could list neither. `ledger.holds` lists the other direction. It took the admin's certificate and a scan of a table | `ledger.placed_holds` and `ledger.balances` |
| Freezing `detla` for `delta` was Committed, and froze nobody | `no_such_bank` |
| A tried netting said `no_such_account` or `bank_frozen` without the account, and stopped saying who was short once a bank was frozen | It names the account, and goes on |
| `defund` is declined for a frozen bank, which the manual did not say. Unfreezing lets its payees capture | One batch unfreezes, defunds and freezes. A freeze still stops a routine defunding |
| The audit said that no account was overdrawn while one was using its credit, and refused an operator by naming a table | Reworded |
| The example gateway crashed on an ID with `€` | It takes printable ASCII, and names the line |

Letting the operator read every bank's tables was rejected: they hold customers' details and messages. It can freeze whom it likes, but that is recorded and the bank notices. Even then it gets no text.

Left as found:

- A declined transfer or batch says `no_such_account` without saying which account.
- `cert issue North` beside `north` gives no warning, and a misspelt bank has empty `positions`.
- A missing `amount` is reported as "expected a whole number".
- A new leader gives an unreachable node's lag as the whole log, since that node has acknowledged nothing to it.

## Statements that lacked entries

A statement without a span began where the archive ended, and said nothing. All of them passed over the rows of 0.1.0.

A cursor is now a row's key without its owner. That sorts 0.1.0's rows by time, and before all later ones, so one merge serves both. Their keys do not give commit order, so a running balance among them is in order of arrival.

A query cannot read the archive, and gets `TOO_OLD`. A scan of one owner can, but a bank has 362 owners, and each scan would read the whole log. So the command reads the feed once, applies the query's own rules to it, and makes the cursor from which the query goes on.

This was checked on a node that 0.1.0 wrote and this version took over. Four statements, by cycle and by time, were the same byte for byte before and after their periods were retired.

The new test passed twice and then failed. A member's query at a named version also runs at the newest, to check its rights, and a period had been retired between the two. That second run now counts only for rights.

A cursor stays at its bank's last entry. A quiet bank's used to get `TOO_OLD` once that period retired, which is [fixed](bugs/quiet-poller-too-old.md).

## Holds that lapse late

An index by expiry would add two replicated writes to each such hold. Instead the sweep notes up to 100,000 rows that fall due within 20 minutes, and reads each again at its time.

One node had 200,000 open holds. Two runs of each, with 12 holds of each life, on a shared and unevenly loaded machine, so only a hint:

| The hold's life | Late before | Late now |
| --- | --- | --- |
| 45 s or more | 0.5 to 24 s | 0 to 0.6 s |
| 2 s | 0.1 to 35 s | 0 to 24 s |

A hold that lives for less than one round of the sweep gains nothing. Only the index would mend that.

## The outside check

The operator's day has two banks and a replay of its own there. Putting it in the main replay would have changed the promise that money is conserved, and a frozen member would have exercised little else. One author wrote this replay after reading the ledger's code, so it is less independent than the rest.
