# The payee of a member's netting saw neither it nor its message, and a binary request ID was listed as broken text

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. `ledger.nettings` lists it, and such an ID is given in Base64, in `payments` [only with `follow`](old-client-cannot-list-payments.md).

## The test

`ListingTest.thePayeeOfAMembersNettingSeesItsLegAndTheMessage`, beside `aRequestIdThatIsNotTextIsListedExactly`. It was
read against the report, and passes. It was not run on 0.1.0.
