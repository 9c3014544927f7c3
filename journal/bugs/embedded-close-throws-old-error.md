# The embedded store's `close()` threw an old "No space left", and dropped what was pending

Kind: promise. State: fixed.

**Found by** a model testing storage at a67a63e.

**Cause.** A flush that failed was tried again at once, and that try's result was thrown at the next call, however much later.

**Fix.** The next call makes the new try.

**Test.** `FlushTest.theFirstFlushAfterTheCauseIsGoneSucceeds`, which fails at 9bd4e92.

**Cost.** None.
