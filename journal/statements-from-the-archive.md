# Statements from the archive

**Decided:** a query reads retired rows itself. The index's files retire to the archive with their rows, and one transaction is fetched without the rest of its chunk.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

`ledger.statement` and `ledger.payment` said `TOO_OLD` for retired rows. Only the command line could make such a statement, and it read all the log from the span's start to the oldest row on the nodes. At 40,000 a second that is about 1 TB for each day.

## Options

Only the chosen ones were built.

| The index | Verdict |
| --- | --- |
| Keep it on the nodes | 70 GB a day, so the disk is not flat |
| Have the writer build one for each period | It indexes every payment a second time, and a month is 720 files |
| Cut every node's files at the same places | Merges could not cross a period, and a node that lacks a jar still has none |
| **Store the writer's own files as they retire** | Nothing is computed twice. Files of different nodes overlap, which a statement bridges by reading on to the next mark |

| The rows | Verdict |
| --- | --- |
| Fetch the chunk | 8 MiB for each entry |
| Store the record a second time, by owner | It doubles the archive |
| **List offsets in the chunk's announcement, and fetch one segment of 64 KiB** | The encryption authenticates each segment with its place, and the chunks stay as 0.2.0 reads them |

A snapshot that hides the archive behind `scan` would have needed no new interface. But a statement scans 361 owners, and each scan of a quiet one would read the log to its end.

## Keeping it right

A statement is the same with any part of the index, or none. `IndexedStatementsTest` compares random statements before and after their rows retire, and ends their pages at random. So a file that is missing, damaged, of another indexer or of another history costs only time.

A page first ran for a whole second. Its garbage then made it a [suspect](calls-that-kill.md), so a node that died meanwhile for any reason had that statement refused for a day. Exempting queries would have let a greedy one kill node after node.
So a page now also ends once it has allocated a third of the threshold. A statement of 3,286 lines, which was named before, no longer is with a heap of 3 GiB or of 1 GiB. With a smaller heap, fetching one whole chunk can still pass the threshold.

This replaced the command line's own pass over the archive, with `Statements.Archived` and the query `ledger.edges`.

A run of `bench steady` under short retentions reported six violations, one for each bank, such as 1,161 payments and legs in place of 2,596. Nothing was lost: the check scanned only the rows on the nodes.
It now reads the retired ones from the feed. In a run of 30,059 transactions whose early log was only in the archive, it found every row with the right ID, amount and message.

## Measured

One real node took 8,000 payments a second for three minutes, with a retention of one minute, 64 MiB of log, and its archive in a folder in the page cache. So the early entries were only in the archive, with at least 17 files of the index.
Each figure is the range of 13 to 30 statements over HTTPS in one pass, after two passes of warming up, on a heavily loaded 32-core virtual machine.

| Statement | Listing the chunks for each entry | Remembering the last chunk's outline |
| --- | --- | --- |
| An account's 100 to 150 entries, with balances | 47 to 119 ms | 26 to 39 ms |
| A bank's first page of 100 | 30 to 83 ms | 24 to 72 ms |
| A small bank's 80 to 120 entries, with balances | 69 to 131 ms | 55 to 111 ms |

The first statement after a start took 618 ms. A bank's costs more than an account's, as the index only names the stretches in which it has a row. **No archive of a month, and no bucket, has been timed.**

## What is left

The closing balance is still counted back from the present, so a statement looks into every later file of the index, one after another. By reasoning that is about 130 files for a month at 40,000 a second, and ten small reads in each. A bucket's round trips would make that half a minute, in pages of a second. Balances that are stored with each file would end that.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "Periods":

- The [record's index](../docs/internals/storage.md#the-records-index) retires to the archive with its rows. So an account's statement fetches only its own transactions, and a bank's about a thousand around each of its own. It also looks into each later file of the index, of which there are about five for a day at 40,000 transactions a second. Rows that 0.2.0 retired have no index. For those, and for a scan, the node reads all the log on the way, in pages that may be empty.
