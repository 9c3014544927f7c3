# An index of the record by account

**Decided:** Each node derives an index from the record, off the write path. For each account it has the places of its rows, and their running sum.
**Still holds:** Yes. It [reaches the archive](statements-from-the-archive.md) too, and its runs are now [larger and merged in tiers of 32](record-files.md#the-index-by-account).

## The problem

A payment reads no balance, so it stores none. A statement [counted back from the present](holds-statements-top.md#statements), and so read all that its bank had done since, at 210,000 entries a second. For the largest bank, yesterday's statement would have taken over an hour.

## Options

Only the last was built. The others were counted.

| Way | Flaw |
| --- | --- |
| Append a row under each account | Two more rows for every payment, in the log, on the links and in the archive. Old records would have none |
| Have the sequencer put the balances into the payment's row | A balance is three counters, and a transfer touches one of them. It finds no account's rows either |
| Read the balance at the cycle's closing ID | Only while history has that version, which is minutes |
| An index in each of the record's segments | A quiet account's balance would take a look into each of a month's 260,000 |
| **Runs of postings, merged in tiers of 16** | Each node pays for it, and must rebuild it after an upgrade or on a new disk |

The index holds sums and not balances. A sum follows from the rows alone, so the records of 0.2.0 are indexed like new ones. Rows of 0.1.0 have no ID in their keys, and are still scanned.

A bank's sum would double the postings, so it has only one between two *marks*, about every thousand rows. A statement reads on to the next mark, and jumps from there. The marks also carry dates, which replaces 361 searches by time with one.

A posting has a 16-bit tag of its row's owner, in place of 18 bytes of bank names. The ledger knows the 361 owners that a bank's row can have, and tries those that match.

## Keeping it right

- A statement is the same with any part of the index, or none. `IndexedStatementsTest` compares them on random ledgers, and changes between them from page to page.
- The first plan let a cursor jump to the index's end. On a lagging or restored node, such a cursor would have given wrong balances in silence. It now names the last row that was summed, and a version that lacks that row refuses it.
- Each file names its last row, with a hash of it. A file whose row the engine lacks is of another history, and is deleted. That one rule covers restores, repairs and copies.
- An application's wrapper at first left out the indexer of a jar, so only built-in applications had an index. Reading found it, and `JarLibraryTest` now checks it.

## Measured

`OldStatementBench`, in the lab's tests, closes a cycle with 100 entries of one account, and then has its bank pay 179 others. This is one run on RocksDB, on busy cores, with the files in the page cache.

| Later payments | Scanning, ms | With the index, five times in a row, ms | Index |
| --- | --- | --- | --- |
| 100,000 | 692 | 367 (cold code), 37, 53, 37, 21 | 2 files, 4 MB |
| 1 million | 8,407 | 36, 13, 11, 15, 9 | 3 files, 20 MB |
| 3 million | 17,185 | 30, 7, 6, 6, 6 | 9 files, 60 MB |

So the index takes 20 bytes for each payment among 90,000 accounts. More accounts take more, as each file names each of its keys.

**It costs every replica more than was guessed.** The estimate was 1 µs for each transaction. On three nodes at 12,000 a second the `indexer` thread took 2.6 µs, of a node's 110 to 142. Half its samples were in looking up keys and walking their chains, which suggests cache misses. It has since been [cut to 1.2](after-the-log.md#the-indexer).

## Not done

- **A real month was not run.** Merges stop at 16 GiB, so a month at 40,000 a second would be about 400 files, and a statement looks into each of them three or four times. From a cold disk that would take more than 100 ms.
- A rebuild goes oldest first, and a damaged file costs all later ones too. Newest first would help the statements that are most asked for sooner.
- `status` does not count the index among what fills the disk.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "Statements":

- As a query, a statement costs its own entries however many have followed, since each node keeps an [index](../docs/internals/storage.md#the-records-index). As a call it reads all the bank's later entries, and among about 500 banks or more it is too large. The query also reads entries that have retired to the [archive](../docs/archive.md#periods), where a call gets `TOO_OLD`.
- A page is provisional if its span ends over a second ahead, the node could commit nothing within 2 s, the ledger's time is behind the clocks, the version named by `at` has no date that late, or its cycle's close is still Pending.
