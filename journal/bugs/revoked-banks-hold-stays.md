# Nobody could release the holds of a revoked bank, and payments to it still committed

Kind: promise. State: fixed.

## Who found it

A model that reviewed release 0.1.0 for a list of its known bugs.

## How it showed

A hold without an expiry kept the funds for good.

## The cause

Only the payer could release a hold, and a payment did not ask whether the payee was revoked.

## The fix

In 0.2.0 an operator releases any hold, and a member's payment to a revoked bank is declined `bank_revoked`.

## The test

`HoldsTest.anOperatorReleasesTheHoldOfARevokedBankButCannotCaptureIt` and
`OperatorTest.onlyTheOperatorPaysARevokedBank`. They were read against the report, and not run on
0.1.0.
