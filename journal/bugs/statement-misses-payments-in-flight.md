# Adjacent statements missed payments that were in flight at `until`

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at e81c006.

## How it showed

With no fault, 2 of 1,037 Committed payments were in none of 101 adjacent statements, each asked for just after its end.

## The cause

A payment is dated when its run begins, and seen once it commits. The last page was given as final whenever the records
ran out, though the version might be older than `until`. The next span left the payment out as too early.

## The fix

A payment is [dated when it gets its ID](../ledger-time.md), and dates never fall. A span is final once a date at or after its end is Committed.
Any other page says `provisional`.

## The test

`AdjacentStatementsIT`, `FinalSpansTest`, and `StatementsTest.aFinalSpanStaysAsItWasThoughAPaymentWasHeldUp`, which failed before.

## What it cost

On an idle cluster, such a query commits a transaction that changes nothing, and runs twice.

## Failed tries and wrong guesses

Release 0.2.0 called a span final 5 s after its end: 2 s for a first run to get its ID, and the rest for the clocks. A query waited up to 6 s, and ran up to eight
times. But a second run had no limit on the age of its date, so a payment could still join a final span.

These were dropped unbuilt. Refusing until the version has a later date never answers on an idle ledger or at a pinned
version. `tx.now()` says nothing of the version that a query reads. A limit on a second run's date would keep a
procedure that is always slow from ever getting through.
