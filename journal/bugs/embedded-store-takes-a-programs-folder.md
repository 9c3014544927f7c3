# A folder named `incoming` beside an embedded store replaced it

Kind: loss. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** The program kept its own files in `data/incoming`. At the next opening the store had none of its ten committed rows, and
gave no error. A folder named `pinned` was deleted.

**Cause.** The engine took those names for a checkpoint to install, and for states left by an earlier process. Only a node has either.

**Fix.** An embedded store's engine touches nothing but `db/`.

**Test.** `StoreFolderTest.theProgramsOwnFoldersAreLeftAlone`, which fails at 9bd4e92 for both names.

**Cost.** None.
