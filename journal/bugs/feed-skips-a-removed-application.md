# A feed skipped rows while their application was removed

Kind: wrong answer. State: fixed for a feed that names the table. Open for events of a type that a version leaves out.

**Found by** two independent testers (models).

**How it showed.** A bank appended ten rows. The administrator removed the application, the bank polled its feed of that table, and the administrator activated the application again. The feed had moved past the ten rows with no error. By reading, a step back to a version without some type of event skipped those events too.

**Cause.** A table that no active version declares gets a rule that admits no member, and a feed filters by that rule and moves on. Events went by the active version's types alone.

**Fix.** A member's feed that names such a table fails before the table's next row, and so keeps its place.

**A failed try.** Commit f1f50a51 made such events with the last version that had their type. An independent tester (a model) broke that in three ways within half an hour. Going back no longer stopped a version whose events leaked another bank's rows, nor one whose event function threw. And after a restore the old jar could be gone, so that events failed for good. Those were worse than the skip, so it was taken out.

**Rejected.** An error for events: a reader cannot choose among types, so going back for good would stop every reader that is behind, for good. Left to try is a notice in the stream that names what was left out. `OldRowsIT.anEventIsNotSkippedWhileItsTypeIsLeftOut` is expected to fail.

**What is left.** A member's feed of all tables shows what the member may read now, and so passes over a closed table as it does over a withdrawn grant. An error there would stop every bank's feed when a version gives up a busy table, also those of banks that never had a row in it.

**Test.** `OldRowsIT.aTableThatIsLeftForAWhileLosesNoRowOfAFeedAndNoIndexOfItsPast`.

**Cost.** A program that names a table which is given up for good must take it off its list, if rows of it lie ahead.
