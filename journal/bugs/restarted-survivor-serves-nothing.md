# Without a majority, a node that restarts serves no committed reads

Kind: crash or hang. State: open.

**Found by** reasoning in the journal of 0.1.0, and shown on real nodes by a model reviewing it. It still showed at b58e6aa.

**Cause.** A restart forgets the watermark. The node serves only once a leader in office has announced one, so that its reads never step back.

**Why it stays.** The witness could keep the watermark. But a machine whose member has [run on a spare](moved-member-votes-with-its-old-disk.md) since has
a witness too, and with no peer in reach sees just what this survivor sees. It would answer from an old disk, and step back from what the spare had served.
That trades a wait for a wrong answer. This is reasoning; no code was tried.

**Test.** `RejoinTest.aSurvivorThatIsRestartedWithoutAMajorityServesCommittedReads`, marked as a known issue.
