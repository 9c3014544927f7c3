# One payment to a revoked bank stopped the example's queue for all banks

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Every `queue.resolve` was declined with `bank_revoked`.

## The cause

The queue tested a transfer by `check_net`, as the operator, whose nettings may credit a revoked bank and are not under the policy.

## The fix

It attempts the transfer itself, in a query of its own.

## The test

`PaymentQueueTest.aPaymentToARevokedBankHoldsUpOnlyItsOwnLine`.
