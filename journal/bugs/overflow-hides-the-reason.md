# A running sum's overflow hid a batch's real outcome

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Two transfers of 5 × 10^18 from an account with 1,000 got `overflow`. Four such payments that cancel got it too, which let any member stop the example's queue for all banks.

## The cause

`KeyAccess.add` threw as soon as the adds to one key passed 64 bits, before any bound was checked. A counter that fell below −2^63 also counted as an overflow and not as below its bound.

## The fix

The sum has a carry. If it is still too large at the end, the run gets the nearest number, bounds that are moved by the difference, and a last bound that nothing meets. So the form of a run is unchanged.

## The test

`LedgerOnTheStoreTest.aBatchIsJudgedByItsTrueSumsThoughTheyPass64Bits`, and `PaymentQueueTest.hugePaymentsThatCancelDoNotStopTheOthers`.
