# A member could stop the cluster with a head of a revoked certificate

Kind: security. State: fixed for heads that this release signs.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A copy of a node signed a head. After the certificate was rotated and revoked, a member put a new head's last line under it, and
the cluster stopped.

**Cause.** Heads were signed with the voter's lasting key, which each new certificate endorses again.

**Fix.** Heads are signed with a key that lives in memory, and that is made anew for each certificate. Naming the certificate in the signed text was
rejected, since all voters must sign the same text.

**What is left.** A head that the lasting key signed, under 0.3.0 or in a thief's hands, still verifies with that key's line from a countersigned
head. Refusing that key would void every head that banks hold from 0.3.0, and another form of its line would fail that release's clients. Neither was
built. Deleting `signing.key` with the rotation ends it. `norOneThatTheVotersKeyHasSigned` is the known issue.

**Test.** `HeadVerifierTest.noLineOfALaterCertificateRevivesAHeadOfARevokedOne`.

**Cost.** One more signature for each certificate.
