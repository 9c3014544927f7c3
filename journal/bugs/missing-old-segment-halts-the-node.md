# An old log file that was deleted under a running node made it exit

Kind: crash or hang. State: fixed.

**Found by** a model testing the core on real nodes at 0b9e599.

**How it showed.** A flushed segment of the leader was deleted, as by someone who frees a full disk. The leader exited with 70 when a follower needed it, or when it was due to be trimmed. Nothing was lost.

**Cause.** A missing file was an unknown failure of the disk, to the log's readers and to its trimmer. So were a missing spare and a missing `newest-N` to its writer.

**Fix.** A reader takes it for a [failed read](passing-read-error-trims-the-log.md), so the segment is trimmed unless it comes back. The trimmer and the writer pass over a file that is gone, and the mark is made anew.

**Test.** The four cases of `MissingFileTest`, seen to fail without the fix.

**Cost.** The folder is listed once for each spare that is reused.

**What that broke.** A node [went on though its open segment was gone](deleted-open-segment-takes-writes.md).
