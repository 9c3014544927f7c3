# The Java client of 0.1.0 could not read `ledger.payments` after one binary request ID

Kind: promise. State: fixed.

**Found by** a model that ran a program of 0.1.0 against an upgraded node.

**How it showed.** A payer had used a request ID that is not UTF-8. The payee's program then failed on the whole page, with "no such field". It failed likewise on `ledger.account` once the
account had credit. The changelog named neither.

**Cause.** That client binds results strictly, and the results had gained `request_id_base64`, `credit` and `frozen`.

**Fix.** Without `follow`, a payment has just the fields of 0.1.0. Credit and freezing are new and change what a balance means, so those fields stay, and the changelog says to upgrade such
programs before using them. It also names two other changes that the tester saw: half a surrogate pair is refused, and the result records have more components.

**Test.** `ListingTest.aListingThatIsNotFollowedHasNoFieldThatStrictReadersWouldRefuse`, extended and seen to fail without the fix.

**Cost.** Without `follow`, an ID that is not text is listed with replacement characters, as 0.1.0 did. With it the ID is exact.
