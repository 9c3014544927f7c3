# The conditions of a take-over have gaps

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on real nodes, in the new [conditions](replaced-cluster-is-not-told.md).

**Fixed.** The child of a rehearsal asked only that rehearsal, and production went on. The parent must now be the archive's last owner (`ArchiveAccessTest.nodesThatTheFolderDoesNotListAreNotTakenForStopped`).

**Open.** Nothing has been tried for these, and they have no tests yet.

| How it shows | Cause | Left to try |
| --- | --- | --- |
| Replaced machines answer for the old cluster | A greeting has only the number of members | Compare the machines that answered with those that each knows |
| A take-over happens after it has timed out | The node waits for a majority beyond the caller's deadline | Report an unanswered act as unknown |
| A rehearsal that may only read stops production | The old nodes are told before anything is written | Store a token first |
| A repeated revocation clears a checked backup | The folder takes the revocation for new | Copy the cluster's revocations first |
| A take-over from `certs/` alone leaves the old archive alone | That folder has no note of its place | Require `--old-archive-lost` |
