# After an undone take-over, `sync` said to revoke a running node

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes, before the release of 0.4.0.

**How it showed.** A take-over was undone under 0.3.0. After the upgrade, `archive sync` failed for good, and named the running node's certificate.

**Cause.** The undone cluster had archived its revocations of the parent's nodes, unsigned. A recovery passes over those, but the new check for strange revocations did not.

**Fix.** Both use one rule. A restore still refuses such a revocation unless its folder has it.

**Test.** `ArchiveKeyTest.whatAnUndoneTakeOverOfTheLastReleaseRevokedFailsNoSync`.
