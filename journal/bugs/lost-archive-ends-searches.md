# After a lost archive, every search by reference failed

Kind: a query that fails for good. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

After `archive move --lost`, each search ended with `TOO_OLD` and no cursor, even for a payment that had retired into the new archive.

## The cause

A search skipped only what a retention had deleted, so it began at rows that were gone.

## The fix

`LackingRows` lets a search begin at the first rows that the archive has, and its last page says `given_up`. The record of `--lost` could not serve as that start: it names the end of the log, and rows before that retire later.

A search that meets rows that the retention has just deleted gets a retryable error, and passes them the next time.

At a later hole that was given up, `ReferenceSearch` catches `TOO_OLD` and asks again how far rows are given up. `LackingRows` remembers the hole for that query alone, and names its end. The cursor notes the skip by inverting its question, so the last page says `given_up`. A hole that nobody has given up stays `TOO_OLD`, and so does any later hole while a member runs 0.5.0, whose cursors have no room for that note.

A chunk whose two copies are damaged [counts as a hole too](damaged-chunk-ends-a-search.md).

## The test

The tests of searches in `UnbrokenLogTest`, and `ReferenceSearchTest.aSearchPassesOverAHoleThatWasGivenUpAndItsLastPageSaysSo`.

## What it cost

A page of retired rows takes a few more listings.

## Failed tries

In commit 97c54264, a node whose search had met a later hole that was given up began all further searches after that hole. An independent tester (a model) showed that one search then hid every earlier payment from the next, with `given_up` as the only sign.
That is a wrong answer where 0.5.0 gave an error, so we undid that part. Skipping the hole inside `RetiredRecord.read` would have hidden it from applications that do not expect one.
