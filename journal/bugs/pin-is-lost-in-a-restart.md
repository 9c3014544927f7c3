# A pin was lost if its node restarted within 2 s

Kind: broken promise. State: fixed.

**Who found it.** An independent tester (a model), on three real nodes of release 0.5.0.

**How it showed.** A follower granted a pin for ten minutes and was restarted, by a kill or cleanly. A minute later the version was `TOO_OLD` on every node, and the renewal `NOT_FOUND`.

**The cause.** The list of pins reached the disk, and the peers, only in a chore that runs every 2 s.

**The fix.** A new pin is answered once the list is saved. Saving at a stop would not cover a kill. Keeping all history for a while after each start would keep the version, but not the pin's ID.

**The test.** `KeptPinsTest.aPinOutlastsAPowerCutRightAfterItWasGranted`.

**A failed try.** The first fix saved the list on the reader's thread. Another tester stalled a follower's disk and asked for four pins, and every bank's queries on that node stopped. The save now has a thread of its own.

**What it cost.** A new pin waits for a sync of a small file. Renewals and releases do not. On a full disk a pin is still granted without it.
