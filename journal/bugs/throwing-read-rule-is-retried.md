# A read rule that threw was retried

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank's read got the retryable `UNKNOWN`, and the gateway repeated it until its timeout.

**Cause.** `Guard` threw a function's unchecked exception on as it was. Feeds and procedures turned that into a refusal themselves, but a plain read took it for a fault of the node.

**Fix.** A guard throws only Tidemark's own exceptions. Anything else becomes `PROCEDURE_FAILED`, with the original as its cause.

**Test.** `GuardedApplicationTest.whateverAFunctionThrowsIsAnOrdinaryFailureAndIsNamed`, which had accepted any unchecked exception.
