# Following the changelog paid a padded request of 0.1.0 twice

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** `INV-1` with three blanks after it paid under 0.1.0. The changelog said of such an ID "Trim it", and the trimmed resend paid again. Before that, its look-up said that it had not run.

**Cause.** An earlier attempt is found only by its exact bytes, so the step told programs to resend under another ID.

**Fix.** The step now says to trim an ID only if it is new or has been refused for its blanks. That refusal comes after the search for an earlier attempt, so a request that 0.1.0 remembered gets its outcome.

**Why no rule alone is right.** A program that trimmed a resend all the same paid twice. To 0.1.0, `INV-1` with and without blanks were two IDs. So the same store and the same request are a resend that must not run for one
program, and a new payment that must run for another. Comparing the requests' contents does not part them: two payments may be alike, and of one that 0.1.0 forgot no fingerprint is left.

**Failed try.** A search for padded forms of each new ID was built for writes, as two range reads of the IDs of 0.1.0. The known issue's test then passed, and its twin failed: the new request was told that it had taken effect, and not to be sent again.
That wrongs a program which keeps the rule, to save one that changes a request's ID. The reads would also fall on most writes of an upgraded cluster, for good. Their cost was not measured.

A row under the trimmed ID, written when the state is first opened, was only reasoned about. It would fail the twin too. It would also miss the requests that are still only in the log of 0.1.0, which differ between replicas.

**Second fix.** The trimmed ID is refused as ambiguous, and not answered as a duplicate, until an administrator [declares the upgrade finished](../finishing-an-upgrade.md). So are its look-up and its cancel.

**Test.** `ResendsTest.aPaddedRequestOfTheFirstReleaseIsFoundWithItsBlanks` holds what the step relies on, and passed before too. `ResendsTest.aPaddedRequestOfTheFirstReleaseIsFoundWithoutItsBlanks` failed until the second fix. Since 0.4.0 the refusal [outlasts the declaration](earlier-spelling-pays-twice.md). All use a row as 0.1.0's forgotten payments have it, not a folder that 0.1.0 wrote.
