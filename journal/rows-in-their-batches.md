# Record rows stay in their batches, and a request ID is looked up once

**Decided:** the window lists where a batch's record rows lie, and the index and the tree read that list. Request IDs stay in the window's table and in the write buffer. A new ID is looked up once.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A *knock-out* stubs a stage of the real node. One that kept record rows and request IDs out of both the window and the engine took a follower from 28 to 22 µs, and the leader's step from 4.2 to 3.6.
Looking IDs up cost the executors 1.2 µs more. The plan was to build that: rows left in their entries, flat tables of IDs, and a flush that writes straight from both.

**That knock-out was no ceiling for a real design.** It never wrote the record or the IDs, and those must still reach the disk. A profile shows how little of it was the passage through the window and the buffer.

| µs a transaction, in a profile of 0.4.0 | Record rows | Request IDs |
| --- | --- | --- |
| The leader's window | 0.10 | 0.15, with the check for a duplicate |
| Passing through the drain | 0.07 | About 0.3 |
| Finding the rows again, for the index and the tree | 0.3 to 0.5 | |
| **Writing the files, which stays** | 1.2 | 0.45, and 0.1 to 0.2 for the filters |

## Method

The machine was a busy 32-core virtual AMD EPYC, on which like runs differed by a tenth. So each variant got a switch, and `ExecutorBench` drew one at random for every turn of a stage, within one process.
The figures are medians of processor time for a transaction. With thousands of turns that resolves about 0.03 µs, and with the drain's 60 about 0.1. **Compare only within a table.**
The losing variants are in the commit "Try prefetches and shortcuts for record rows and request IDs".

## Record rows

An appended row's key ends in its sequence number, so it needs no hash table. `Appends` lists where one batch's rows lie. The encoder makes it on the leader, and the applier elsewhere, as both have each key in hand.
A generation holds the lists of the batches that end in it. A look-up searches those by halves, and the first scan of a table sorts its keys, as before. A rollback still only lowers limits.

| Choice | Why |
| --- | --- |
| The list is made at once, and not by its first reader | That reader passed over all the batch's other writes, when the batch had left the cache |
| The open batch is read from the encoder | A range check must see its rows, and they need no second copy |
| Values are copied if they are under half of the payload | One short row would keep a megabyte of rewritten values alive, and fill generations four times as fast |
| Long results, and writes that are no appends, stay in the table | They are rare, and one rule tells them apart: the key's stamp is not the writer's |

A generation is full at 8 MiB of batches. For the reference mix that is, by arithmetic, the same 16 MB in all as before.

## One look-up

Each new ID was looked up under its key, in release 0.1.0's form, in quotes, and in quotes in that form.

| Look-ups | A run, µs | Who gets it |
| --- | --- | --- |
| Four | 12.86 | A cluster that ran 0.1.0 |
| Two | 12.29 | One that was founded on 0.2.0 to 0.4.0 |
| **One** | **11.57** | One that is founded on this release |

Dropping 0.1.0's form had been [refused before](front-beat.md), because a node that replays that release's log may meet such IDs later in the same term. No such release can run after the first date, so the finding now counts only once the state has that.

A quoted ID cannot be told from its hash. So the first dated transaction writes a row if the window still has the whole history, and that has no ID that could be one. It needs no disk and no chore.
My first order of tests let that row outrank the mark of IDs that 0.1.0 had forgotten, and `ForgottenPaymentsTest` caught it.

## The index and the tree

| The indexer, without writing its runs out | µs |
| --- | --- |
| With the batch's list | 0.87 |
| **The table found by one word, one copy of the key, and one lock for a batch** | **0.79** |
| CRC-32C by tables in Java, as keys are short | 0.93 |

Prefetching the rows' values gained nothing in either thread. The tree takes 0.8 µs, of which SHA-256's own instructions are 0.45. Another 0.15 is the JDK's padding and resetting, which no interface avoids.

A busy node could leave the tree to a majority of others, and skip ahead to what they have stored. That would save all of it. It was not built: the busiest node is the one that banks ask for receipts, and it could then give none.

## On whole nodes

`bench rig --rate 120000 --seconds 15`, on a quiet 32-core virtual AMD EPYC, three times in turn. The second build had only this page's changes, without those under "The rest of a run". No answer was wrong.

| µs a transaction | Before | After |
| --- | --- | --- |
| The follower | 27.9; 26.1; 26.7 | 23.6; 24.9; 30.0 |
| Its executors | 6.27; 6.31; 6.31 | 5.37; 5.69; 7.22 |
| Its indexer | 1.49; 1.36; 1.40 | 0.97; 0.98; 1.13 |
| Its chore for applications | 0.20; 0.19; 0.20 | Under 0.06 |
| Its tree | 0.93; 0.95; 0.95 | 0.88; 0.91; 0.98 |
| Its `core` with its relief | 3.66; 3.51; 3.63 | 3.32; 3.50; 4.18 |
| The same on the leader | 6.55; 6.64; 6.64 | 6.54; 6.52; 8.55 |
| Excess p99, ms | 31; 31; 32 | 29; 32; 138 |
| Peak resident memory, MB | 5,812; 5,847; 5,844 | 5,842; 5,872; 5,895 |

In the last run the host kept the machine's processors waiting for 11 s, against under 0.8 s in the others, and threads that had not changed were a fifth dearer too.
So the follower gains about 1.5 µs, where the knock-outs had promised 7. **The leader's step gained nothing that shows,** where they had promised 0.6. The list pays in the indexer, and hardly in the window.

## The rest of a run

A follower's executors take about 20 µs for each of its own writes, twice what `ExecutorBench` shows. In a profile of one node at 30,000 a second, the run itself took 12.5 µs, where the bench took 10 to 11 on the same busy machine.
Another 4.2 went on sharing out batches, the proposer's lock and waking threads. That node was its own leader, so it encrypted and sent nothing. Within the run no method has over 5%.

For these figures each build had its own class loader in one process, and they took turns every 100 runs. Two copies of one build differed by about 1%.

| Change | A run, µs | |
| --- | --- | --- |
| A knock-out of all [checks of the stack](stack-room.md) | 9.59 to 9.15 | |
| No such checks for the program's own procedures on an executor, and tables found without a shared map | 11.09 to 10.49 | Kept. Jars keep the checks |
| The counters' tags are loaded with no branch between them | 9.88 to 9.70 | Kept |
| Keys and names made without strings, and checked by a table ("Make the ledger's keys and names without strings") | 10.49 to 10.41, and 9.70 to 9.56 | Dropped |

These were not timed on whole nodes. By arithmetic the two that were kept are 0.25 µs of a follower.

## What lost

| The drain | µs |
| --- | --- |
| **As it is: rows are copied into parts of 4 MiB** | **2.60** |
| The record is appended straight from the batches | 2.78 |
| Each batch's rows are appended while they are in the cache | 2.78 |
| A knock-out: request IDs never enter the buffer | 2.52 |

Presumably the copy is cheap because the batch has just been decoded, and packing then reads one stream. The last row bounds what a table of IDs could gain in the drain, and such a table would need its own index, scans and accounting. So it was not built.

| Other tries | Result |
| --- | --- |
| Fetching an ID's three filters at once; doing so for 20 requests | A run 11.57 to 11.52; 11.52 |
| Noting when each table was last written, so that scans of quiet ones skip the window ("Let a scan of a quiet table pass over the window's other writes") | A scan behind 16,000 transactions 2.2 to 0.8 ms. But the sequencer went from 3.04 to 3.09 µs, and the applier from 1.18 to 1.23 |

The second came from a chore that scanned the applications' table ten times a second on every node. It now scans only after a setting has changed.

## How it was checked

`WindowOracleTest` plays the same batches into this window and into 0.4.0's, as leader and follower, with rollbacks, discarded batches, drains and held floors. Three threads compare look-ups, revisions, scans and range checks, also on views that they keep.

It found a flaw of 0.4.0. If the undone transactions had written nothing, the generation went on growing, and their views showed their successors' writes. A snapshot refuses to read once it is undone, so only a read that raced the rollback could see that.

Sixteen bugs were planted one at a time, and the unit tests caught each: three at rollbacks and one more at the open batch's, four at generations' edges, a row found by its stamp alone, two of order, an open batch that the window was not told of, and four in the proof of one look-up.

## Leads

- **Older clusters could have the one look-up too.** If the first date's term is the history's first, no release before 0.3.0 ever led. A chore that knows the terms could then write the row. It is worth 0.7 µs of a run.
- **Undated IDs are rewritten about four times a day** by compaction, which by arithmetic is 1 µs for each transaction of the reference mix. Since [their filter](undated-filter.md), new IDs no longer probe the runs. So twice as many runs would save about a third of that, but would slow the look-ups after a start. It needs a run of hours.
