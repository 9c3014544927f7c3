# After the clocks were stepped back, adjacent statements missed entries that were in neither

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

With a step of 20 s, the spans until T and since T listed 5 of 55 payments, and one's closing balance was not the
other's opening.

## The cause

`until` ended at the first entry dated at or after T. `since` found its start by halves, which takes times to be in
order within 5 s, and so could land on a later crossing of T.

## The fix

[Dates never fall](../ledger-time.md), so the records cross each time once. Among the dates of earlier releases, a time counts from the start of
the sealed period that was open then, which never changes.

## The test

`StatementsTest.adjacentSpansShareOutEveryEntryThoughTheClocksWentBack` and `theEdgeOfASpanStaysWhereItWasThoughTheClocksGoBack`, which both failed before.
`FinalSpansTest` steps the clocks at random.

## Failed tries and wrong guesses

The first fix made `until` count from the place that the search for `since` finds. Two spans at one version then met, but later payments could change
which crossing the search found.

Always taking the first crossing was tried, and undone. `paymentsAfterAJumpOfTheClocksAndItsRepairAreInTheSpanOfTheirTime` failed, because one payment dated a year
ahead ends every span of that year.

This page then argued that no fix exists. That held only for dates that can fall. Dates that never fall had been dismissed, because one jump forward would
misdate every later payment. The answer to that was a clock that does not take such a jump by itself.
