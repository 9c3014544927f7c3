# A member could stop the cluster with a head of a revoked certificate

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A copy of a node signed a head. After the certificate was rotated and revoked, a member put a new head's last line under it, and
the cluster stopped.

**Cause.** Heads were signed with the voter's lasting key, which each new certificate endorses again.

**Fix.** Heads are signed with a key that lives in memory, and that is made anew for each certificate. Naming the certificate in the signed text was
rejected, since all voters must sign the same text.

**Second fix.** A head that the lasting key had signed, under 0.3.0 or in a thief's hands, still verified with that key's line from a countersigned head.
Now no certificate endorses that key. A node cosigns each shared head with its key for heads too, and clients are shown that cosignature and that key's line. Both have the form that clients of 0.3.0 check.

**Wrong guess.** This page said that a fix must void the heads of 0.3.0, or fail that release's clients. It assumed that the endorsed key must be the one that signs receipts.

**Tests.** `HeadVerifierTest.noLineOfALaterCertificateRevivesAHeadOfARevokedOne`, and `HeadVerifierTest.noLineOfALaterCertificateRevivesAHeadThatTheRevokedVotersKeySigned`, which was a known issue.

**Cost.** One more signature for each shared head, which is about three a second. Each certificate that a node used under 0.3.0 has endorsed the lasting key, so all of those must be revoked.
