# A lasting step of the clocks makes a hole in the archive count as given up

Kind: loss. State: open.

**Found by** a model that read the code. A unit test shows the wrong judgement. The loss of rows that would follow was not shown on real nodes.

**How it shows.** All wall clocks move ahead by more than the `retention`, for longer than a period. The retention deletes nothing early, since it also goes by how long the node has run. But log that the archive lacks then counts as deleted on purpose, so its rows can retire without being stored, before the retention has really passed.

**Cause.** `ArchiveRetention.edge` goes by dates alone, and not by the `RetentionTimer`.

**Two tries,** neither of which was kept.

- Going only by the record of what was deleted passes the test, but fails `UnbrokenLogTest.rowsThatTheRetentionGivesUpNeedNotBeStored`. It would probably also report as lost what release 0.2.0 deleted, if that left no record.
- Going by dates only for a part's oldest copy passes the other unit tests, but still excuses a hole before that copy. It was not run on real nodes.

Asking the timer was not tried. It knows only the present part of the archive, and begins again on a new node.

**Test.** `ArchiveRetentionTest.norDoesThatExcuseAHoleInLogThatIsStillKept`, which is expected to fail.
