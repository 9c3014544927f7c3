# An archive that hung stopped live feeds and audits

Kind: hang. State: fixed.

**Found by** a model testing 0.2.0 under load.

**How it showed.** The archive's mount hung while 24 banks fetched old payments. Live feeds and audits then stopped on every node, though they need no archive.

**Cause.** All three ran on the auditors' few threads, and a read of the archive has no deadline.

**Fix.** A feed, a get or a scan that finds it needs the archive starts again on threads that do nothing else, and gets `UNAVAILABLE` after 30 s. Live feeds have [threads of their own](../one-feed-cursor.md).

**Test.** The script that found it now holds: 15 to 30 s into the hang, 28 audits ended and the live feed was 17 payments behind. `ArchiveRepairIT` hangs 24 feeds on an archive, and then follows a live one.

**Cost.** Four to eight more threads, which are mostly idle.
