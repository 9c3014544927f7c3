# "Has not run" and "Cancelled" did not say whose request was meant

Kind: misleading answer. State: fixed.

**Found by** two independent testers (models), on real nodes.

**How it showed.** An administrator, an auditor or the payee looked up the request ID of a bank's payment, and was told that it "has not run". The administrator then cancelled another, read "Cancelled", and the bank's attempt paid.

**Cause.** Request IDs are private to an identity. The manual said so, and the answers did not.

**Fix.** The error names the identity that was searched. A cancelled request's reply has `cancelled_for` over HTTPS and gRPC, and `Outcome.cancelledFor` in Java. The command names the identity in its text and its JSON.

**Not chosen.** Putting the name into the decline's result. That is stored and compared as fixed bytes, and programs match on it.

**Tests.** `RequestsIT.aCancellationNamesWhoseRequestItStopsAndAnothersStillRuns`, and `CommandsIT`.
