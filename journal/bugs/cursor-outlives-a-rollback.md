# The cursor of a search, or of a statement after a cycle, outlived a rollback

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on three real nodes of release 0.5.0, and on one node across a restore.

## How it showed

A payee read the first page of a search by reference from a leader that had lost its followers. The batch turned Invalid, and the
payer's resend committed. The second page was empty and final, so the search ended with 100 Invalid payments and none of the 150 Committed ones.

A bank asked for its statement after a close that was still Pending, and polled with the cursor once that close had been undone
and made again. It got three entries that were in the closed cycle too.

## The cause

Five devices checked a cursor's history, each by reading a row again: the last entry, a seal, a landmark, a cycle's row, or nothing but
`requireReached`. That compares IDs, so any later term passes. Each new query had to know which it needed, and two did not. A search
has no row to read again, since it passes stretches without a match by their sequence numbers.

## The fix

`Transaction.requireInHistory(id)` asks whether the version that is read descends from an ID. Within one term the sequence numbers tell.
Across terms the store's owner does: a node by its log's terms, in `ReplicaStatus.leadsTo`, and the embedded store by its table of terms' ends.
Every cursor passes the newest ID that it holds. All of its IDs are from one history, so that one speaks for the others. An application can do the same.

| Option | Why not |
| --- | --- |
| Every cursor rests on the version that was read | In the default view that is nearly always Pending. Each change of leader would end every poller, though its rows are Committed |
| One new envelope round all cursors, with the question and the ID | A listing of 0.5.0 takes any bytes for a place. During a rolling upgrade it would have skipped rows silently, so the old writers would have had to stay too |
| Give `requireReached` the new meaning | A look-up by ID needs the old one: an Invalid ID has no payment, which is an answer |
| Look the cycle up again, and start from its present close | It is right while no entry was given, but the bank has seen an opening balance that was undone |

So the formats stayed. A statement's landmark may now be a close. A search's cursor also has its question, once no node of 0.5.0 remains.

## The test

`LostHistoryTest.aCursorOutlivesALaterLossButNotThatOfWhatItRestsOn` runs on a list of every kind of cursor.
`everyQueryWithACursorIsTriedHereOrListsByName` fails for a query with a `cursor` that is not on that list.
`CutOffIT.aCursorOnCommittedEntriesGoesOnUnderTheNextLeader` has the node's side.

## What it cost

A last page's cursor now always rests on the newest seal, where it did only once it needed that. A restore to before a seal gives `LOST` to a poller whose own rows are older.
A node of 0.5.0 answers `UNAVAILABLE` to the cursor of an empty statement after a cycle.

## What a second tester found in the fix

An empty statement's cursor that 0.5.0 had issued has no ID, and still outlived its close. It is now refused unless its place is just after the present close.
A listing took a statement's or a search's cursor for a place, and began again. It now refuses what no key can be. And `Objects.hash` gave `INV-1P` and `INV-21` one question.

## A wrong guess

With the check by ID, the listing's look at its last row seemed needless. But that row is also all that ties a cursor to its pair of banks. Without it, another pair's cursor
would have skipped rows silently. It stays, and its error is now `BAD_REQUEST`, where it was an `UNAVAILABLE` that never ended.
