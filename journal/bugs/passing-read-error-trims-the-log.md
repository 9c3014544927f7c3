# One failed read had a node trim log that the archive lacked

Kind: loss. State: fixed.

**Found by** a model reading the code while it fixed [a relative](passing-read-error-deletes-the-log.md). A model testing the core showed the case of a start on a real node: four unarchived segments were deleted in silence, and a restore failed.

**How it showed.** A read of a flushed segment met `EIO`. At the next trimming that segment and all before it were gone, archived or not, though the error had passed. On a lone node that leaves a hole in the archive's log.
A start did the same with a flushed record that it could not read, and deleted the oldest segment if it could not read its header.

**Cause.** A failed read marked the segment as damaged for good, as a bad checksum does.

**Fix.** The trimmer repeats that read once a second, and forgets it when it works. The segment is given up after 10 failures in a row, or 300 if the archive lacks it. Failures do not count while no segment's end can be read.
A start treats a flushed record alike. It keeps a file whose header it cannot read until the next is trimmed, and for 10 minutes the node opens its storage again if that header returns. If several cannot be read, it exits.

**Tests.** `PassingErrorTest.anErrorThatPassesTrimsNothing`, `aDiskThatIsOutOfReachTrimsNothingHoweverLong`, `aPassingErrorThatAStartMeetsCostsNoEntries`, `severalFlushedSegmentsThatCannotBeReadEndTheStart` and `aBadSectorIsTrimmedInTheEndThoughTheArchiveLacksItsEntries`, seen to fail without the fix.

**Cost.** A follower that needs entries from a really bad sector waits that much longer for a checkpoint. An error of one place that lasts over 5 minutes is still taken for a bad sector:
waiting for ever would stop a lone node's archive and fill its disk.
