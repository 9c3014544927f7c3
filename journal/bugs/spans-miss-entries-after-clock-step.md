# After the clocks were stepped back, adjacent statements missed entries that were in neither

Kind: wrong answer. State: partly fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

With a step of 20 s, the spans until T and since T listed 5 of 55 payments, and one's closing balance was not the
other's opening.

## The cause

`until` ended at the first entry dated at or after T. `since` found its start by halves, which takes times to be in
order within 5 s, and so could land on a later crossing of T.

## The fix

`until` counts from the place that the same search finds. Two spans that are asked at one version now meet.

## The test

`StatementsTest.adjacentSpansShareOutEveryEntryThoughTheClocksWentBack`. It failed without the fix.

## What it cost

A second search on a statement's first page.

## Failed tries and wrong guesses

Times that never go back would cure all of it. One jump forward would then date every later payment wrongly until the
clocks caught up, so that was not built.

## What is left, and why no fix exists

While the records cross T twice, the search may find either crossing, and more payments can change which. A span that is
read from the archive [takes the best fit](misdated-payment-empties-archived-spans.md). Cycles are exact.
`StatementsTest.theEdgeOfASpanStaysWhereItWasThoughTheClocksGoBack` shows it, as a known issue.

An edge that never moves is the first crossing: that is the answer while the clocks are ahead, and no node knows then
that they will go back. This was tried, by reading from the first record with no search. The known issue's test passed, and
`paymentsAfterAJumpOfTheClocksAndItsRepairAreInTheSpanOfTheirTime` failed. One payment dated a year ahead would
end every span of that year, so each day's statement would be empty.

So once a payment is dated before an edge that has been reported, either the edge moves or the payment is in the wrong
span. An index of the latest time so far would only make the first crossing quick to find. The attempt was undone.
