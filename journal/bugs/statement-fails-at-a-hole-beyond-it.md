# After the restore of a backup, statements and exports failed at a hole that they did not need

Kind: promise. State: fixed.

**Found by** a model that tried [the renewal of an authority](renewal-leaves-retired-rows-behind.md) on real nodes.

**How it showed.** The backup was six transactions ahead of the archive. All retired rows lay before that hole, but `ledger statement` and `export` failed with `TOO_OLD`.
The new authority was suspected first, and had no part in it.

**Cause.** `Feed.poll` reads on until it has a change. So it ran past the position that its caller was waiting for, and threw at the hole.

**Fix.** A poll that has moved the position returns at a hole, and the next one throws.

**Test.** `FeedTest.aReaderGetsAsFarAsAHoleBeforeItIsToldOfIt`.

**Cost.** `TOO_OLD` may come one poll later.
