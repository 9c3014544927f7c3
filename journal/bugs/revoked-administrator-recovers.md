# A revoked administrator could `recover` a node with an empty disk, and so lose a Committed write

Kind: loss. State: fixed.

**Found by** a model trying earlier leads at a67a63e. It still showed at 9bd4e92.

**How it showed.** The cluster rightly waits for a-1, the only holder of a commit. A certificate that was revoked long ago sends
`/v1/recover` to a-3, which has just started empty, and gets 200.

**Cause.** A node knows only the revocations in its own state, and `recover` is for just the time when that is missing or old.

**Fix.** The node passes the request, under the caller's name, to every member that it would go on with, and acts only if all accept it
(`Recoveries`). The caller cannot leave a knowing one out, since [all that answer must be named](recover-gives-up-a-named-node.md).
Each checks against the end of its log and not its watermark, because after a reboot the last Committed entry is not known to be so. One that
is still replaying its log answers `UNAVAILABLE`.

A revocation that only absent members hold cannot be known, and is lost with their other commits.

**Test.** `LostMajorityIT`, on real nodes. It failed with the question to the peers taken out.

**Cost.** One round trip. An administrator whose revocation is in a survivor's log, committed or not, needs another to recover.
