# The revocations of an administrator named `init` passed for a restore's

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55. After a late take-over, a certificate that this administrator had revoked could pay.

**Cause.** A revocation's value is its revoker's name, and a restore marks its own with `init`, which is a valid name. Take-overs and recoveries pass over those.

**Fix.** An identity of that name is stored as `name/init`. Changing the restore's mark would have misread every restored cluster's rows. Rows that such an administrator wrote under 0.3.0 cannot be told apart, so the changelog says to revoke those again.

**Test.** `RestoresOwnRevocationTest`.

**Cost.** None.
