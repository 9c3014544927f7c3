# `recover` exited with 0 though it did nothing for nodes that did not serve

Kind: wrong answer. State: fixed.

**Found by** a model that read the journal of 0.3.0, which admitted it.

**How it showed.** A script took the exit code for a recovery.

**Cause.** The command ignored the nodes' answers, so that it could be repeated.

**Fix.** It exits with 1 if no node did anything and none has a lease. Repeating it on a cluster that serves still succeeds.

**Test.** `CutOffIT.recoverFailsIfItDoesNothingForNodesThatDoNotServe`.

**Cost.** None.
