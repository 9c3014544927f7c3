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

A search that meets rows that the retention has just deleted gets a retryable error, and passes them the next time. A later hole stays `TOO_OLD`.

## The test

The tests of searches in `UnbrokenLogTest`.

## What it cost

A page of retired rows takes a few more listings.

## Failed tries

In commit 97c54264, a node whose search had met a later hole that was given up began all further searches after that hole. An independent tester (a model) showed that one search then hid every earlier payment from the next, with `given_up` as the only sign.
That is a wrong answer where 0.5.0 gave an error, so we undid that part. Passing the hole alone needs a way to tell the ledger of a range, and not only of a start. That is an open bug.
