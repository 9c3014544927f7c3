# Payments left every node although the archive had never had their log

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** Twenty payments were made. Then an archive was added after the log had been trimmed, or `archive.url` was pointed at a
new place as the runbook advises, or a backup was restored beside a new archive. Once the retention had passed, no statement, feed, export or new
backup had the payments, and `status` showed nothing wrong. No fault was needed.

**Cause.** A period retired once a *restore* could reach its end. A copy of the state is enough for that, and the archiver makes one to bridge any
hole in its log. But retired rows are read from the log alone. One number answered two questions.

**Fix.** `UnbrokenLog` lists the archive's chunks from the last retired ID on, across restores, and the leader retires only as far as they have no hole.
It lists afresh each time and remembers nothing, so an archive that is emptied later is noticed. With a `retention`, a hole in log that the retention
would have deleted anyway holds nothing back.

**Tests.** `LostArchiveIT` loses the folder of a real node. Before the fix the horizon passed the entry (2.222 against 1.3).
`UnbrokenLogTest` has the cases.

**Cost.** A cluster whose archive had a hole retired nothing from there on, until [the hole's rows were stored](late-archive-retires-nothing.md). The leader lists the unretired chunks for at most a twentieth of the time.

**What else was weighed.** Keeping the periods in the hole and retiring later ones would end that cost. But "retired" is one prefix in the horizon, in the engine's
expiry of whole files, in the audit and in every reader that starts its feed at 0.0. Writing the missing rows to the archive as objects of their own would be a
new format. The second came later. A survey that extends its last result is cheaper, but misses chunks that vanish behind it.
