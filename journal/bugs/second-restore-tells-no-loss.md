# After a second restore, the Java client was told that nothing was lost

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A client committed on a restored cluster, which was then restored again to an ID of the first. `onBreak` named no lost ID. A visit
to a rehearsal before a restore had the same effect.

**Cause.** The client showed only the heads of the history in use, and only if the new history descends from that one.

**Fix.** On changing history it shows its heads of every ancestor. If the new history is the later one and does not descend from the one in use, the
client counts those heads as lost by itself.

**Test.** `CarryingHeadsTest.aSecondRestoreNamesWhatItLostOfTheFirstAndIsShownItsParentsHeads`.

**Cost.** Going from one rehearsal to a later restore names the rehearsal's last ID as lost, which it is.
