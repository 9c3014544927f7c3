# A restore succeeded into a cluster that could never start, as a member's name was revoked

Kind: crash or hang. State: fixed.

**Found by** a model testing the latest fixes at 0b9e599.

**How it showed.** A name was revoked over HTTPS. `init --from` gave it to a node, the restore succeeded, and the cluster stayed unconfirmed.

**Cause.** [`init` knows only the folder's revocations](node-gets-a-revoked-name.md), and the restore, which knows them all, did not look.

**Fix.** The restore refuses if a member in `node.toml` is revoked by name: at once if the archive or the folder says so, and after loading if only the state does.

**Test.** `RestorationTest.aClusterWithAMemberWhoseNameIsRevokedIsNotRestored`, seen to fail without the fix.

**Cost.** None.
