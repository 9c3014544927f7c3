# Feeds and events skipped rows while their application was removed

Kind: wrong answer. State: fixed.

**Found by** two independent testers (models).

**How it showed.** A bank appended ten rows. The administrator removed the application, the bank polled its feed of that table, and the administrator activated the application again. The feed had moved past the ten rows with no error. A step back to a version without some type of event skipped those events too.

**Cause.** A table that no active version declares gets a rule that admits no member, and a feed filters by that rule and moves on. Events went by the active version's types alone.

**Fix.** A feed or a stream of events delivers all that comes before such a row, and then fails. The error names the place from which the reader can pass over the row on purpose.
An activation [marks](../tenures.md) each type of event that it ends. The last version that knew the row is asked whom it concerned, so a bank that could never have seen it is not stopped. If that jar is gone or fails, every reader is stopped. That is also so once any of its tables is dropped, since a tester (a model) made a feed skip again by dropping the grants.

**The same mistake elsewhere.** An application that was removed under 0.3.0, and came back to an empty table, had its old rows taken for another application's, and lost their events in silence. Nothing says whose they were, so they are now refused in the same way.

**A failed try.** Commit f1f50a51 made such events with the last version that had their type. An independent tester (a model) broke that in three ways within half an hour. Going back no longer stopped a version whose events leaked another bank's rows, nor one whose event function threw. And after a restore the old jar could be gone, so that events failed for good. That is why the old version now shows nothing.

**A wrong guess.** An error was first rejected, since it seemed to stop every bank for good. But it need only stop those who are owed a row, and a version can end a type on purpose by giving it no audience.

**Types that 0.3.0 left out, as 0.4.0 handled them.** That release wrote no mark, but every change of a deployment is in the log, and a reader that is behind such a change needs that stretch of the log anyway.
So `DeploymentSearch` first reads from the reader's place to the last unmarked change, and `UnmarkedEvents` works out the marks that those changes would have left. A version whose jar is gone may have made events of any of its tables, as with a real mark.
A removal or an activation does not name the version that it ends. If one is the first change after the reader's place, the search goes back for the change before it, by up to 16 million transactions. If that fails, any table that no other application has may have made events.
Each change by this release also writes a mark with the same version, so a deployment by a leader of 0.3.0 in the middle of an upgrade shows too.

**A second failed try.** Commit 83b3529a asked every jar that the state or the node still had. Nothing in the state says when a jar was active, so an independent tester (a model) saw sound streams stop: after the type had ended, and for a jar that 0.3.0 had refused. And once the jar was gone, events were still skipped.
That was called incurable, since such a state cannot be told from one whose table never made events. It is true of the state, and not of the log.

**What the search broke.** A tester (a model) deleted a chunk of the archive between a reader and the last deployment. The search failed there, so the reader lost the events before the hole too. A hole now counts as a change to an unknown version, and the search goes on behind it. `UpgradesTest.andAlsoIfItWasLeftOutInAHoleOfTheLog` has that rule.
The same tester showed a sound stream that stops behind a removal whose version the log no longer names. That stayed a known issue of 0.4.0, and no cure was tried. Asking all jars that are left would skip events again if one is gone, and the state cannot prove that none is: it keeps no jar of over 48 MiB, and none of 0.2.0.

**Not taken.** A write in the log often has the value that it replaced, which would spare the search backwards. It lacks that value if the row was written shortly before, or changed much.

**The search was removed in 0.5.0.** It took about 400 lines, for readers that are two releases behind, and still had the known issue above. Commit 903f8db4 has it.
A cursor from before the last unmarked change now gets `TOO_OLD`, which names that change. Nothing is skipped in silence, and the rows are still in the feed of their tables.
The price is that a stream from the very beginning is refused even if the application was deployed only once under 0.3.0. The state cannot show that it was.

**Test.** `UpgradesTest.aTypeOfEventThatAVersionLeavesOutIsKnownToBeMissing` and `theLastDeploymentThatLeftNoMarkIsRememberedThroughLaterOnes`. `UpgradedEventsIT` starts from a real node of 0.3.0. `OldRowsIT.anEventIsNotSkippedWhileItsTypeIsLeftOut`, `aFeedOfAllTablesStopsBeforeARowThatIsLeftOut` and `whatIsLeftOutStopsNobodyWhoCouldNotHaveSeenIt`, and `UpgradesTest.anEmptyTableThatAnEarlierReleaseGaveUpIsNotTakenForAnotherApplications`.

**Cost.** A reader that is behind when a table or a type is given up for good needs a decision. In 0.4.0, a stream from before the last deployment under 0.3.0 waited until its node had searched the log up to there, once in each run of the node. It got `UNAVAILABLE` after each 2 s of that, and the next try went on. A node with only the quick compiler took about 9 s for 360 MB in an archive.
A reader that is behind a version whose jar is gone is stopped at each row of that version's tables without events, though it may have made none.
