# After a recovery, a restore gave the history that was given up

Kind: loss. State: fixed.

**Found by** the project's own manual, which admitted it, and then shown by an independent tester (a model), on real nodes.

**How it showed.** `recover` gave up 20 archived writes, and 30 others were committed. The cluster archived nothing more. After its loss, a restore exited with 0, with all of the 20 and none of the 30.

**Cause.** An incarnation had one folder of chunks, named by sequence numbers, so it could hold only one history. Nothing told the archive of a recovery.

**Fix.** Each recovery goes on in a [part of the archive of its own](../recoveries-in-the-archive.md), without an operator. A restore to the end or to a time follows the last one. An ID that was given up is restored only with `--given-up`.

**Test.** `RecoveredArchiveTest` and `ArchiveChainsTest`.

**Cost.** A new copy of the state after every recovery.
