# A segment that has lost its end passes for a torn write

Kind: loss. State: open.

**Found by** a model testing release 0.2.0.

**How it showed.** A lone node's newest segment was shortened, and its logbook and witness were gone. It started without the last commits, and said nothing.

**Cause.** Only a later record shows that an earlier one was synced.

**A try.** After each sync the writer noted the segment's salt and end in a file that is not synced itself. That showed every cut in the test. It was held back, because the extra write changes the simulator's runs, and disaster seed 366 then met a hang in consensus: a follower kept an entry that a head had proved and a recovery had given up, and never aligned.

**What no fix can reach.** If such a note is lost or set back together with the log, the logbook and the witness, the machine holds just what it would after an earlier crash. Only a client's head, a peer or the archive can tell the two apart. And if both links of an unflushed segment are deleted before a crash, the loss shows, but a lone node has no other copy of those bytes.

**Test.** `ShortenedSegmentTest.noCutOfSyncedEntriesPassesForATornWrite` is expected to fail.
