# A client that only listened or read kept no head

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A payee's Java client heard of a payment through `events`. All machines were set back to images, the cluster served on, and the
same client was told that the payment was Invalid.

**Cause.** The client kept a node's unsigned head only beside a write or a status that said Committed. Feeds ran beside the session and brought no
head at all. Over HTTPS, a polled page could have the head of an earlier, empty page.

**Fix.** The client keeps every head of a node that has found its own, whatever the reply. Each page of a feed or of events carries a head, and the
client pings for a signature 150 ms later. A reply over HTTPS that says Committed on the leader's word now has a head that reaches that ID.

Asking `GetHead` after each page was rejected, since it makes the node sign and is rationed.

**Test.** In `HeadsIT`: `aJavaClientThatOnlyListensKeepsAHeadAndGetsASignature`, `aJavaClientThatOnlyReadsKeepsAHeadOfWhatItSaw` and
`aStreamGivesHeadsToACallerThatShowsOne`.

**Cost.** A page is about 100 bytes longer, and a busy stream causes up to seven pings a second.
