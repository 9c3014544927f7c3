# Finishing an upgrade from 0.1.0

**Decided:** a cluster that comes from 0.1.0 refuses what it cannot tell from an old request, until one administrator declares that nothing is outstanding.

**Problem.** Release 0.1.0 forgot request IDs, took IDs with blanks around them, and kept no name of a hold that had ended. For each, the same state and the same
request can be a resend that must not run, or a new request that must. Twin tests showed that no rule over the state can serve both. Only the banks know which it is.

| Option | Verdict |
| --- | --- |
| Each bank declares for itself | One slow bank would hold up no other. But it needs a row and a call for each, in a step that a cluster takes once. A bank can go on with UUIDs of version 7 meanwhile |
| Commit an "upgraded" entry, and collect the padded IDs in it | It reads all the IDs of 0.1.0 before the first write, and is one more thing for a new leader to do |
| Believe a stated first attempt | A program that has restarted states the present time for its resend |
| Refuse as `UNAVAILABLE` | Clients would retry until the declaration, and the resend would then run |
| **Derive the condition from the state, and end it by one row** | Chosen. It needs no format and no migration, and holds for backups, checkpoints and the embedded store alike |

**How it is known.** A state has run 0.1.0 if it has that release's request IDs or its [floor](request-floor.md). A state with neither is taken for a later one, so a cluster of 0.1.0
that has neither does not hold back its holds.

**Clusters that have run 0.2.0** need the declaration too. They have accepted all such requests since their upgrade. To refuse now would stop every bank with IDs of its own in the middle of a rolling
upgrade, and 0.2.0 has no procedure by which to declare beforehand.

| Option | Verdict |
| --- | --- |
| A day of service under 0.2.0 counts as the declaration | The first answer, and [wrong](bugs/a-day-passes-for-the-declaration.md). An undated ID may be resent at any time, and nobody had been asked |
| Refuse only once all nodes are upgraded | An administrator who missed the step would learn of it just when no node can go back. An embedded store's first request would also slip through |
| A setting in `node.toml` | It would not travel with backups, and nodes could disagree |
| **A plain row, which 0.2.0 can write, counts as the declaration** | Chosen. Only an administrator can put a key that has no owner. One who misses the step sees refusals on the first upgraded node, and can put the row then |

**Padded IDs** are found by a walk over the old keys, which tries one more blank only while some key begins that way. An earlier try was
[dropped](bugs/trimmed-resend-of-a-padded-id.md) because its reads would have lasted for good. They ended with the declaration in 0.3.0, and [last again](bugs/earlier-spelling-pays-twice.md) since 0.4.0.

**Holds** get the decline `hold_exists`, as any name does that may still be in use. That ends by itself with the first generation of remembered keys, since no name is promised for longer. Since 0.4.0 the declaration [does not end it sooner](bugs/declaration-lets-old-requests-run.md).

**Cost.** Every other cluster pays one comparison for each new request ID and hold, and one look at an empty key range in each term. An unfinished one pays about six seeks for each new ID. These are counts from the code; nothing was timed.

**What only old programs needed** went at the same time: `leadership.busy`, and the advice to a peer of 0.1.0, which is still refused. `unlisted_replicas` stays, because the changelog of 0.2.0 tells programs to read it.
