# Feeds and events skipped rows while their application was removed

Kind: wrong answer. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** two independent testers (models).

**How it showed.** A bank appended ten rows. The administrator removed the application, the bank polled its feed of that table, and the administrator activated the application again. The feed had moved past the ten rows with no error. A step back to a version without some type of event skipped those events too.

**Cause.** A table that no active version declares gets a rule that admits no member, and a feed filters by that rule and moves on. Events went by the active version's types alone.

**Fix.** A feed or a stream of events delivers all that comes before such a row, and then fails. The error names the place from which the reader can pass over the row on purpose.
An activation [marks](../tenures.md) each type of event that it ends. The last version that knew the row is asked whom it concerned, so a bank that could never have seen it is not stopped. If that jar is gone or fails, every reader is stopped. That is also so once any of its tables is dropped, since a tester (a model) made a feed skip again by dropping the grants.

**The same mistake elsewhere.** An application that was removed under 0.3.0, and came back to an empty table, had its old rows taken for another application's, and lost their events in silence. Nothing says whose they were, so they are now refused in the same way.

**A failed try.** Commit f1f50a51 made such events with the last version that had their type. An independent tester (a model) broke that in three ways within half an hour. Going back no longer stopped a version whose events leaked another bank's rows, nor one whose event function threw. And after a restore the old jar could be gone, so that events failed for good. That is why the old version now shows nothing.

**A wrong guess.** An error was first rejected, since it seemed to stop every bank for good. But it need only stop those who are owed a row, and a version can end a type on purpose by giving it no audience.

**Types that 0.3.0 left out.** That release wrote no mark, but it kept the jars: the last 16 in the state, and every one that a node has run in its folder. For a reader that is behind 0.3.0's last change of the application, `UnmarkedEvents` loads each of them once and asks which tables made events.
Each change by this release also writes a mark with the same version, so a deployment by a leader of 0.3.0 in the middle of an upgrade shows too.
Nothing says when each jar was active, so a reader can be stopped at a row from after the type had ended. An independent tester (a model) showed that on real nodes, and also for a jar that 0.3.0 had refused. Both are open, and no cure was tried. Passing over a refused jar is not safe, since it may have been active earlier.

**What is left.** If the jar is gone from the state and from the node, that state cannot be told from one whose table never made events. The only safe answer would be to stop at every row of every table without events, which ends all reading of 0.3.0's events.
Having the leader write the marks once was weighed and not built: it leaves streams open to the bug until a new leader has done so.

**Test.** `UpgradesTest.aTypeOfEventThatAnEarlierReleaseLeftOutIsKnownToBeMissing`, which was a known issue, and `andAlsoOnceItsJarIsGone`, which is one. `OldRowsIT.anEventIsNotSkippedWhileItsTypeIsLeftOut`, `aFeedOfAllTablesStopsBeforeARowThatIsLeftOut` and `whatIsLeftOutStopsNobodyWhoCouldNotHaveSeenIt`, and `UpgradesTest.anEmptyTableThatAnEarlierReleaseGaveUpIsNotTakenForAnotherApplications`.

**Cost.** A reader that is behind when a table or a type is given up for good needs a decision. A node's first stream from before the last deployment under 0.3.0 waits while the old jars are loaded.
