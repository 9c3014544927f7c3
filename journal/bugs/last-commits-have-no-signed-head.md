# A cluster that was set back served on without a write of its last 100 ms

Kind: loss. State: fixed for callers that take signed heads, with the exceptions at the end.

**Found by** a model that read the limits of [signed heads](../signed-heads.md).

**How it showed.** A client that was told Committed just before the nodes went back had only an unsigned head. It was refused, but the cluster served everybody else.

**Cause.** Nodes signed every 100 ms, and only what was on their own disks. A session that had fallen silent could wait a second for that signature.

**Fix.** A node signs when it sends a message, unless its last signed head reaches all that it has reported Committed. So the reply brings its own proof. The signing thread, the pushes to silent sessions and the wait in `GET /v1/head` are gone.

**Wrong guess.** The first design took it that a reply would have to wait 50 ms for its signature. That came from the timer and the signer's disk, and a head needs neither, since a commit is true whoever holds it.

**Ruled out.** An unsigned head still stops nothing, and must not, since any bank can make up the same bytes. A keyed hash would be cheaper than a signature. But a key of one node is of no use once that node is lost, and a shared key cannot be revoked with a stolen machine.

**Test.** `HeadsIT.theReplyThatCallsAWriteCommittedBringsItsSignedHead`.

**Cost.** A node with sessions signs up to once for each entry, at about 45 µs, so up to a tenth of a core. Most messages of a session have about 300 more bytes, which the client parses.
In three alternating pairs of `bench steady --accounts 100000 --rate 40000 --seconds 15` on 32 cores, the client took 26 to 32 µs a transaction, against 22 to 29 before. A follower took 38 to 45, against 36 to 44. The excess p99 was 14 to 19 ms, against 11 to 17. The peak was not measured.
A signer may not have the commit on its own disk yet, so `status` can name a silent node as a holder that turns out to lack it.

## Feeds, and the first moments of a term

The first fix left two gaps, which the known issues listed.

| Gap | Fix | Test |
| --- | --- | --- |
| A reader of a feed got its signature up to 150 ms after a page | The page brings it in `signed_head`, unless the stream's last one reaches as far | `HeadsIT.thePageThatShowsACommitBringsItsSignedHead`, and the test after it for HTTPS |
| A follower said Committed on the leader's word before its own watermark was in that term. It did not yet know the term's epoch, and so could not sign | It waits for that watermark | `SignableRepliesTest` |

Each was seen to fail without its fix.

**Cost.** Most pages are 1,500 bytes longer. After an election, a follower's first answers wait until it hears of the term's first commit. Neither was measured.

**A third gap** was found by an independent tester (a model), on real nodes at ca14e2907. In 45 hand-overs, 9 of 12,907 writes were answered without a signed head. A client shows its heads again at each change of leader, and the node signed nothing for it during that check.
It now signs unless the session's last check failed. The test is `HeadsIT.aReplyThatLeavesWhileTheSessionsHeadsAreCheckedAgainBringsItsSignedHead`.

## What is left, and why no fix is possible

An HTTPS or unary gRPC caller gets signed heads only if it shows one. A node that has just committed a recovery signs nothing until that is on its own disk.
`ResumedSnapshotTest.aTrueHeadStopsThePairThoughItWasNotYetSigned` is the known issue, and can never pass. `anUnsignedClaimIsContradictedAndStopsNothing` gives the nodes the same inputs, as a bank could, and requires that they serve on.
Sending a signed head to a caller that has not asked would not help, since it keeps only what it shows.
