# `recover` called a commit that it gave up Invalid

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A cluster that had once been recovered went back to images of all its machines, and elected a leader. A head of a later term then stopped it, and the operator gave that head up. The head's ID was `LOST`, but Committed IDs before it, of the images' own term, were Invalid.

**Cause.** A recovery reaches back over old terms only for a head that contradicts its log. Such a cluster does not take its terms from the date, so the new leader's term was below the head's, and the head seemed only to be ahead.

**Fix.** In such a cluster, a head that is given up, and whose term the log lacks, makes the recovery reach back to the last recovery or restore (`Floors.lastSharedTerm`).

**Not chosen.** The same rule for every cluster would also cover dated terms that have failed, as when the wall clocks went back too. But an ordinary recovery from a survivor that has missed one election would then forget every Invalid ID that the cluster ever had. Those cases remain among the [known issues](../../docs/known-issues.md) of old images.

**Test.** `DatedTermsTest.whatSuchAClusterGivesUpIsLostThoughItHasElectedALeaderSince`.

**Cost.** After such a recovery, IDs that became Invalid since the earlier one get `LOST` too, even if no node went back.

**It came back.** A second independent tester (a model) showed the same on real nodes at ca14e2907, with images from before the upgrade from 0.3.0. Their elections are not dated either.

**Second fix.** The rule that was not chosen above now holds for every cluster: any given-up head of a term that the log lacks makes the recovery reach back. Guessing which clusters have undated terms had failed once, and the cost is harmless, since `LOST` and Invalid both mean that the write has no effect now.
`DatedTermsTest.whatRecoverGivesUpIsLostOnImagesWhoseTermsAreUndated` was the expected failure, and passes.
