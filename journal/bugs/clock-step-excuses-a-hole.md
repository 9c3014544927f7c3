# A lasting step of the clocks makes a hole in the archive count as given up

Kind: loss. State: fixed.

**Found by** a model that read the code. A unit test shows the wrong judgement. The loss of rows that would follow was not shown on real nodes.

**How it shows.** All wall clocks move ahead by more than the `retention`, for longer than a period. The retention deletes nothing early, since it also goes by how long the node has run. But log that the archive lacks then counts as deleted on purpose, so its rows can retire without being stored, before the retention has really passed.

**Cause.** `ArchiveRetention.edge` went by dates alone, and not by the `RetentionTimer`.

**Two early tries,** neither of which was kept then.

- Going only by the record of what was deleted passes the test, but fails `UnbrokenLogTest.rowsThatTheRetentionGivesUpNeedNotBeStored`. It would probably also report as lost what release 0.2.0 deleted, if that left no record.
- Going by dates only for a part's oldest copy passes the other unit tests, but still excuses a hole before that copy. It was not run on real nodes.

Asking the timer was not tried. It knows only the present part of the archive, and begins again on a new node.

**Fix.** The first try was right, and the test that defeated it asserted a saving and no promise. `edge` is gone. The writer, the retirement of rows and that of the index now excuse a hole only by the `lost` record that the retention stores before it deletes. Otherwise the rows are stored, however old they seem. A clock can still narrow that excuse, so that a raised retention has the rows stored again, but it can never widen it.

**Storing every row without any excuse** would be simpler still, and was ruled out by reasoning. Where rows stay on the nodes for longer than the retention, the leader would store each period only for the next pruning to delete it, perhaps before the period was whole. Nothing would then retire.

**What 0.2.0 deleted** has no record. Writing one at the upgrade would have had to go by dates, and would then have been the same bug under another name. So only readers, and the search for retired rows that are lacking, guess at such an edge: the oldest copy, if it is older than the retention and no node ever noted it as the newest (`GivenUp.unrecorded`). A wrong guess there changes an error's words and loses nothing. The first pruning after the upgrade leaves a real record.

**Cost.** Rows in a hole that is older than the retention are stored, and deleted at the next pruning.

**Tests.** `UnbrokenLogTest.rowsInAHoleAreStoredHoweverOldTheClocksMakeThem` and `ArchiveRetentionTest.aLastingStepOfEveryClockExcusesNoHole` failed before. `ArchiveRetentionTest.whatTheSecondReleaseDeletedWithoutARecordIsGivenUpOnlyForReaders` guards the guess.
