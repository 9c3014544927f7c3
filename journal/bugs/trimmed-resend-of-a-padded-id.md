# Following the changelog paid a padded request of 0.1.0 twice

Kind: wrong answer. State: partly fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** `INV-1` with three blanks after it paid under 0.1.0. The changelog said of such an ID "Trim it", and the trimmed resend paid again. Before that, its look-up said that it had not run.

**Cause.** An earlier attempt is found only by its exact bytes, so the step told programs to resend under another ID.

**Fix.** The step now says to trim an ID only if it is new or has been refused for its blanks. That refusal comes after the search for an earlier attempt, so a request that 0.1.0 remembered gets its outcome.

**Still open.** A program that trims a resend all the same pays twice. Two ways were worked out by reading, and neither was built:

- A row under the trimmed ID, written when the state is first opened. It would miss the requests that are still only in the log of 0.1.0, which are the likeliest to be resent. Those differ between replicas, and so would the digests.
- A search for padded forms of each new ID. That is two range reads of the files for most writes of an upgraded cluster, for good, where a filter in memory now mostly answers.

Either would also refuse a new request whose ID differs only by blanks from an old one.

**Test.** `ResendsTest.aPaddedRequestOfTheFirstReleaseIsFoundWithItsBlanks` holds what the step relies on, and passed before too. `ResendsTest.andWithoutThem` is expected to fail.
