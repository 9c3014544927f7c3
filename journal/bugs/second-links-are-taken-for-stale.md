# A start deleted the second links, if the newest log file had gone together with its mark

Kind: loss. State: fixed.

**Found by** a model that tried to break the fixes. It read the code, and then showed the loss on a real node at f4f3a703.

**How it showed.** A lone node committed 3.5 and was killed. `log/000000000004.seg` and `log/newest-4` were deleted, and the older segments stayed.
The next start stopped and named 3.5 as missing, although `unflushed/` had held it until then. With only the segments deleted, the write came back.

**Cause.** `GuardedLogDisk` discards the [second links](../second-links.md) if release 0.2.0 has written since they were made, which it tells from a newest segment that has no link.
Without the mark, an old segment passed for the newest. It had been flushed, and so had no link.

**Fix.** Without a mark, a segment that is older than every link says nothing about them.

**Test.** `DeletedSegmentTest.theNewestSegmentsComeBackThoughTheirMarkWentTooAndAFlushedOneIsLeft`, seen to fail without the fix.
