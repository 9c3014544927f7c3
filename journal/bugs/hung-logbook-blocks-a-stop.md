# A node did not stop while its logbook's disk hung

Kind: crash or hang. State: fixed.

**Found by** a model that tried to break the [logbook](../logbook.md), at 9e07ab0.

**How it showed.** Commits went on, but the node still ran 60 s after SIGTERM.

**Cause.** Closing waited for the logbook's thread, and then wrote a last note, with no limit.

**Fix.** Both happen on another thread, which gets 2 s. A note may be late in any case.

**Test.** `LogbookKeeperTest`, seen to fail with the limit taken out.

**Cost.** A stop beside a slow disk may leave an older note. A start still waits until it can read the logbook, or fails to.
