# `replace` handed a new machine a revoked certificate

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** A `recover` lost an earlier `replace`. The next `replace` of that node succeeded, but left the key and certificate of the machine that was given up, which it had just revoked. The new node never joined.

**Cause.** The recovered log gave out the same generation again, and a certificate was issued only if the generation differed.

**Fix.** One is also issued if the folder knows the present one to be revoked. `member add` shares that code.

**Test.** `MemberFilesTest.aGenerationThatARecoveryGivesOutAgainGetsNoRevokedCertificate`, seen to fail.

**Cost.** None.
