# A crash soon after a closed log file was deleted loses all from that file on

Kind: loss. State: fixed, by [the cure](#the-cure) at the end of this page.

**Found by** the model that fixed [the deletion of the open segment](deleted-open-segment-takes-writes.md), by reading. Another showed it on a real node.

**How it shows.** A lone node wrote 9 MB, a closed segment of those was deleted, one more write was confirmed, and the node was killed before its state's next flush, which comes every 10 s.

| Deleted | The next start (one run each) |
| --- | --- |
| A segment in the middle | Cuts the log there, counts its disk as lost, and waits for an operator. `recover` would lose all after the cut |
| All but the newest | Exits, since the state ends before the log begins |
| None | Serves the last write |

So the start notices, and does not serve on. With a sound majority the node catches up.

**Cause.** The deleted file was the only durable copy. The writer looks only for the newest segment, so it also confirms later writes, which no start can reach before the next flush.

**Weighed, and not tried.** Nothing can save the file's entries if the crash comes at once. The writer could look for every unflushed segment, and have the node open its storage again.
But files are deleted when a disk is full, and a flush that fails then would cut a log which today heals by itself. A flush as soon as a file is missed would be safe, and shorten the 10 s to about one.

**Tests.** `MissingFileTest.norDoesAnythingBecomeDurableBehindIt` is expected to fail. `aStartDistrustsALogThatLacksAnUnflushedSegment` guards what the start does.

## The cure

"Nothing can save the file's entries" was wrong: [a second hard link](../second-links.md) does. `DeletedSegmentTest.entriesWrittenBehindADeletedSegmentSurviveACrash` took the place of the expected failure above.
That test asked the log to refuse the next write, and this one asks it to lose nothing. It was seen to fail without the links. `DeletedLogIT` kills a real node just after the deletion.
