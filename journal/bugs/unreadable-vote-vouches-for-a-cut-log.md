# A vote file that could be read again made a provisional cut final

Kind: loss. State: fixed.

**Found by** a model reading [an earlier fix](passing-read-error-deletes-the-log.md) at 55806fe. Another showed it on a real node.

**How it showed.** A lone node could read neither `vote` nor its newest segment at a start, and lost power just after it had cut its log. With the errors gone, the next start deleted that sound segment, and none of 20 Committed writes was left.
Only the logbook kept the node from serving without `recover`.

**Cause.** A start marks the vote as not intact before it cuts, unless it is so already. An unreadable vote was that only in memory, so the file still said "intact", which ends a provisional cut.

**Fix.** A vote that cannot be read is written anew at once, before the log is touched. That happened a moment later anyway.

**Can it vote twice?** No. Without its vote the node counts as a lost disk: it is unconfirmed until it has caught up, and then abstains in that term. On real nodes it formed no majority with a member that lacked its writes.

**Test.** `PassingErrorTest.aVoteThatCouldNotBeReadAtACutDoesNotComeBackToVouchForIt`, seen to fail without the fix.

**Cost.** None.

**Failed try.** A power cut between the mark of the cut and the next segment is harmless, so the first reproduction passed.
