# A listing of payments left out the reference

Kind: incomplete answer. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** `ledger.payments` gave a payment as if it had no reference, unless it was asked with `follow`.

**The cause.** Without `follow` the query kept the shape of release 0.1.0, whose Java client refused other fields. So each new field had to be thought of twice.

**The fix.** There is one shape.

**The test.** `ListingTest.aListingThatIsNotFollowedHasTheSamePaymentsAndNoLastCursor`. It replaces the test that required the old shape.
