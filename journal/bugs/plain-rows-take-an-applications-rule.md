# A deployment opened a bank's dropped private rows, and made events of a member's raw writes

Kind: security, and wrong answer. State: fixed for tables that 0.4.0 declares.

**Found by** two independent testers (models).

**How it showed.** A bank wrote a row into a plain table. The administrator dropped the table, as a refusal advised, and deployed an application that declares the name as readable by all. Another bank then read the row with `at`, in the key's history and in its feed. In the same way, a member's raw put and delete before the deployment became the application's `settled` event.

**Cause.** Reads, feeds and events picked rows by the table's name, and applied today's rule and event type to all of them.

**Fix.** The activation [marks the moment](../tenures.md) at which the table became the application's. Earlier rows keep the plain rule and make no events. The same mistake opened one application's dropped table to the next application that declared the name, and the same mark closes that.

**What is left.** A table that 0.3.0 declared has no mark. Reads `at` an earlier version are right without one, since that version shows that the table was plain. Its history, feed and events still take the earlier rows for the application's, for as long as those are kept.

**Test.** `OldRowsIT.plainRowsStayTheirOwnersAndMakeNoEvents` and `anotherApplicationDoesNotOpenTheRowsOfATableThatWasDropped`.

**Cost.** One row for each table that an application declares.
