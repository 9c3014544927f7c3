# One notary with a new key spoiled receipts that did not need it

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A policy needed one of two notaries, and one had begun anew. `receipt get --policy` failed at once, and did not wait for the other.

## The cause

A node knows no notary's key, and counts their lines by name.

## The fix

The client leaves out a notary whose line does not verify, and asks again. That left plain HTTPS and gRPC with the fault. There a request can now give each notary's key ID, and the node then counts no line under another key. A bare name still counts with any key, since the node knows none.

## The test

`NotaryTest.aNotaryWithANewKeyDoesNotStandInForOneOfTheQuorum` and `SharedHeadTest.aNotaryThatIsAskedForByItsKeyDoesNotCountWithAnother`.
