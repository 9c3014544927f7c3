# Finding a payment by its reference

**Decided:** the reference is in the payment's row, and the record's index lists the row under each of its banks and under its table. A cycle's export comes from statements.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A bank knows a payment by its own reference, such as a UETR, and could find one only by reading statements. An auditor of more than 50 banks could not find one even by its ID, unless it knew a bank.

## Options

Only the chosen ones were built.

| Where to look it up | Verdict |
| --- | --- |
| A table that the payment writes | A row more in the log and the state, which never retires, and a write to a random key |
| One posting under the reference, filtered by rights | A common reference such as `NOTPROVIDED` makes every bank pass all the others' payments. Its empty pages would tell a stranger that the reference exists |
| Two, under the payer's bank and the payee's | An auditor would ask 180 keys in every file |
| **Those two, and one under the table** | A search touches only rows that its caller may read. Keys have an 8-byte hash, and the row's own text decides |

A payment without a reference has the same bytes and postings as before. So the indexer's version stays 1, and no node rebuilds: no older row can have a reference.

A posting has only a 16-bit tag of its row's owner, and an auditor's row may lie under any of 32,400. So queries got `KeptRecord`, which reads rows by sequence number, as receipts do. It also reads the rows that the index has not reached, and finds a payment by its ID alone.

**The nodes' rows come first, and then the archive's.** In plain commit order, a search for today's payment would first look into each file of the archive's index. By reasoning that is 10 s for a month in a bucket.

## Measured

`examples/gateway/measure.py --look-ups --nodes 1 --payments 50000000` at a23c96b4, once, on a quiet 32-core AMD EPYC. Every payment had its own reference, and all were on the node, with its files in the page cache. They were paid in batches of 1,000, at 313,000 a second, and the index kept up.

| 500 random references, each on a new connection | Median | The first | The slowest other |
| --- | --- | --- | --- |
| The payer, through the gateway | 4.5 ms | 29 ms | 38 ms |
| An auditor, with a TLS handshake each time | 10.7 ms | 137 ms | 26 ms |

Among one million payments, on a busy machine, the medians were 7 and 11 ms. The auditor's first includes the node's first handshake of that kind. No cold disk, archive or peak load was timed.

## A cycle's export

Balances at the close are in no stored version after 15 minutes. A statement for each account costs 361 scans, which is too slow for millions. So the command reads each bank's entries of the cycle and all its later ones, and counts the present balances back, setting sums aside in sorted files past 500,000 accounts.

The later entries were first to be found by the close's time. But that is the clock's, and dates can lag it, so a transfer within one bank could have been missed unseen. Statements got `after_cycle` instead.

DuckDB 1.5 and pandas 3.0 loaded the files with integers as integers, and IDs as text. DuckDB took the time as a timestamp, and pandas needs to be told. **No spreadsheet was tried.**

## Wrong guesses

- The refusal during an upgrade was to be the same on every node. A follower's refused run goes on to the leader, so under a leader of 0.4.0 it is that release's `no such field`.
- A hold kept its reference where its message is dropped, which showed it to an operator who lists a frozen bank's holds. Reading found it.

## Not done

- A search that reaches the archive looks into each file of its index, so that part does grow with the record: by about 130 files a month. By reasoning, neither cure is cheap. A filter for each file, kept on the nodes, takes 4 GB a day for each of the three keys if 40,000 payments a second have references, so the disk would not be flat. Merging files in the archive leaves a logarithm of them, but rewrites about 2 TB a month at each level, in files larger than a node's disk.
- An export costs all the later entries of its banks. The index has each account's sum since any mark, and a query for pages of those would make it independent of age.
- What three more postings cost a follower was not measured under the full load.
- An export of a cycle is not signed, and is not in the audit trail.
