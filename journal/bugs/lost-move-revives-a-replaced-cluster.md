# Giving its archive up revived a cluster that had been taken over

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** `archive move --lost` was run with the old cluster's folder. After the restart, both clusters confirmed writes. The successor's archive then refused a take-over, and named the stale cluster's new place.

**Cause.** `--lost` did not look for a successor in the old place. A node forgot its stop at any URL that showed none. A take-over obeyed the `left` record even of an incarnation that had been succeeded.

**Fix.** No move runs if an old place has a successor, or a node reports a take-over. A copying move looks again before and after it marks the old place. A take-over likewise looks for a move after it has written its record, and withdraws that if it finds one. A node's note of its stop has the URL, and only that place can lift it. A take-over passes over the `left` record of an incarnation whose successor has written there.

**Test.** `ArchiveMoveTest.aClusterThatWasTakenOverGetsNoNewArchive`, `aTakeOverThatAWholeMoveOvertakesIsRefused` and `aTakeOverThatRacesWithAMoveKeepsItFromEnding`; `ArchiveAccessTest.anotherPlaceDoesNotLiftATakeOver` and `theMoveOfAClusterThatWasTakenOverDoesNotBarItsSuccessorsArchive`.

**Cost.** If a take-over was a mistake and its archive is then lost, the operator must delete each node's note by hand.
