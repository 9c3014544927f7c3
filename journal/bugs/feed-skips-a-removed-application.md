# A feed skipped rows while their application was removed

Kind: wrong answer. State: fixed for events, and for a feed that names the table.

**Found by** two independent testers (models).

**How it showed.** A bank appended ten rows. The administrator removed the application, the bank polled its feed of that table, and the administrator activated the application again. The feed had moved past the ten rows with no error. By reading, a step back to a version without some type of event skipped those events too.

**Cause.** A table that no active version declares gets a rule that admits no member, and a feed filters by that rule and moves on. Events went by the active version's types alone.

**Fix.** A member's feed that names such a table fails before the table's next row, and so keeps its place. Events are made by [the last version that had their type](../tenures.md).

**Rejected.** An error for events too: a reader cannot choose among types, so a version that drops one for good would stop every reader that is behind, for good.

**What is left.** A member's feed of all tables shows what the member may read now, and so passes over a closed table as it does over a withdrawn grant. An error there would stop every bank's feed when a version gives up a busy table, also those of banks that never had a row in it.

**Test.** `OldRowsIT.aTableThatIsLeftForAWhileLosesNoRowOfAFeedNoEventAndNoIndexOfItsPast`.

**Cost.** A program that names a table which is given up for good must take it off its list, if rows of it lie ahead.
