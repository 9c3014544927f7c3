# The embedded store showed rows as committed that a crash then undid

Kind: wrong answer. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** While one thread was in `commit()`, another read its 20,000 rows with `committedSnapshot()`. After a kill the store had
none.

**Cause.** `commit` must move the watermark before the drain will take the rows, and readers went by that watermark.

**Fix.** Readers go by a second position, which moves after the flush. Two leads of the same test were mended with it. An `Error` from the
body of `update` came back as another exception, and a snapshot said that a row was absent when it was asked under another layout.

**Test.** `EmbeddedStoreTest.nothingIsShownAsCommittedUntilItIsOnDisk`, `anErrorFromTheBodyIsThrownAsItIs` and
`aSnapshotRefusesATableUnderAnotherLayout` fail at 9bd4e92.

**Cost.** A snapshot looks up each table's layout once.

**A wrong turn.** Catching every `Throwable` from the body also caught the store's own signal to run it again. A model testing the clients
found that.
