# A leader that was given up woke, and archived its lost commits

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A frozen leader was left out of a recovery, and woke before the recovered cluster had archived anything. It stored a chunk of 20 lost writes. The cluster then archived nothing, and a restore gave those writes.

**Cause.** Both epochs wrote to one folder, and the first to write won. By reasoning, they could also leave overlapping chunks, of which a reader took the first by name.

**Fix.** The recovery has a [part of the archive of its own](../recoveries-in-the-archive.md), which a node of the earlier epoch never writes to. Such a node also stops writing once it sees the record. A reader tries every chunk that overlaps, and takes only one of its own history's election. Where 0.3.0 has left such chunks, a restore to the end refuses if a head has a later term, and names that head's ID.

**Test.** `RecoveredArchiveTest.whatSuchANodeWritesBeforeItNoticesIsNeverRestored`, and the test before it.

**Ruled out.** A fresh look before each write would only narrow the gap, since a node can be frozen between the two.
