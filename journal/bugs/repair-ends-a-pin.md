# The repair of a state ended a live pin

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A node with a longer history than its peers repaired itself after one bad bit. Its pinned version was then `TOO_OLD`.

**Cause.** Only a node that had fallen behind kept its replaced state for its pins. A repair deleted it.

**Fix.** A repair moves the damaged state among the pinned ones, if anything is pinned and the new state's history has its last flush. A read of a damaged row there fails. A state that cannot be opened at all is deleted, and its pins end.

**Test.** `RepairedPinsTest`.

**Cost.** The old state takes its disk until the pins end, or until under 2 GiB are free.
