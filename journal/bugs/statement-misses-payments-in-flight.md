# Adjacent statements missed payments that were in flight at `until`

Kind: wrong answer. State: partly fixed.

## Who found it

A model testing the clients and the ledger at e81c006.

## How it showed

With no fault, 2 of 1,037 Committed payments were in none of 101 adjacent statements, each asked for just after its end.

## The cause

A payment is dated when its run begins, and seen once it commits. The last page was given as final whenever the records
ran out, though the version might be older than `until`. The next span left the payment out as too early.

## The fix

A span is final if a later entry of the bank has ended it, or the version has a seal from 5 s after `until`, or
`Transaction.reaches` says that it has all that got its ID by then. The 5 s cover the 2 s within which a first run gets
its ID, and 2 s between clocks. For a query in any view the node waits for that time, makes a linearizable read, waits
for what it holds as Pending, and runs the query again. A call is validated at its ID, so it needs only the time.
`tidemark ledger statement` waits before it picks its version. Any other page says `provisional`.

Still open: a second run has no limit on the age of its date, and the answering node may not have heard of a write
that has been Pending for seconds. Such a payment can join a span that was given as final.

## The test

`AdjacentStatementsIT`, `LedgerOnTheStoreTest.aCallForASpanThatHasJustEndedIsToldHowLongToWait`, and
`StatementsTest.aSpanIsProvisionalUntilNoPaymentInFlightCanJoinIt`. `aFinalSpanStaysAsItWasThoughAPaymentWasHeldUp` there
shows what is open.

## What it cost

Such a query waits for the bank's next entry, or up to 6 s, and 2 s more on a node that is cut off. It runs up to eight
times. A call gets `UNAVAILABLE` meanwhile.

## Failed tries and wrong guesses

These were dropped unbuilt. Refusing until the version has a later date never answers on an idle ledger or at a pinned
version. `tx.now()` says nothing of the version that a query reads. A limit on a second run's date would keep a
procedure that is always slow from ever getting through.
