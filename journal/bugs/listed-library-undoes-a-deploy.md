# Listing a library put a replaced jar back into service

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A listed jar had been replaced with `app deploy`. Later an unrelated application and its library were added to the list. The old code decided calls again, under a hash that nobody could recognise.

**Cause.** Every listed library is part of every listed jar's version. So the old jar looked new, and a new listed version becomes active.

**Fix.** If the listed version has the same jar of its own as before, it becomes active only where the application still follows the list. An operator's deploy, activation or removal stands.

A first version took a jar for new if the node did not hold the version that was listed before. A tester showed that a restore then undid the deploy after all. In doubt, the operator's choice now stands.

**Rejected.** Leaving unused libraries out of a version: one that is found by reflection cannot be told from an unused one.

**Test.** `UpgradesTest.listingALibraryUndoesNoChoiceOfAnOperatorsThoughListingANewJarDoes`.

**Cost.** None.
