# A node whose newest log file was missing served on, and called Committed writes Invalid

Kind: loss. State: fixed.

**Found by** a model testing the core at b58e6aa.

**How it showed.** After a power cut, the newest segment was removed, as a check of the file system does with a damaged inode. A lone node,
or two of three, confirmed themselves without a word.

**Cause.** The highest segment present was taken for the newest, and nothing else on the disk named it.

**Fix.** An empty file beside the segments is renamed to each one's number before that takes an entry. If no segment is that new, the disk
counts as lost.

**Test.** `DamageTest.aMissingNewestSegmentIsReportedOnce`, which fails without the check.

**Cost.** One more sync of the folder for each segment, on the path of a commit, and the new file. Renaming both under one sync would save
it, but a power cut could then keep the mark alone, and a sound lone node would wait for an operator.

**What is left.** A newest file that is cut short still looks like a torn write. A log of 0.1.0 is unguarded until its first new entry.
