# A segment that had lost its end passed for a torn write

Kind: loss. State: partly fixed.

**Found by** a model testing release 0.2.0.

**How it showed.** A lone node's newest segment was shortened, and its logbook and witness were gone. It started without the last commits, and said nothing.

**Cause.** Only a later record showed that an earlier one had been synced. So the same held for damage to the last write.

**Fix.** After each sync the writer notes the segment's salt and end in `log/synced`. A segment that ends before its note is damaged: the node catches up from its peers, and a lone one waits for `recover`. The note is not synced, which would double the time of a commit. It is exact after a kill or a clean reboot, and may be half a minute behind after a power cut.

**What is left, and why no fix is possible.** If the note is lost or set back together with the log, the logbook and the witness, the machine holds just what it would after an earlier crash. No rule can tell the two apart; only a client's head, a peer or the archive can. And if both links of an unflushed segment are deleted before a crash, the loss shows, but a lone node has no other copy of those bytes.

**Tests.** `ShortenedSegmentTest`. Its first case failed without the fix, and its second is expected to fail. Two properties of `DamageTest` now delete the note first, so that their damage still falls on the same files.

**Cost.** One write of 32 bytes to the page cache after each sync, on the path of a commit. That was not measured.
