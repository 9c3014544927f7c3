# A node with a wrong `archive.key` wrote over the others' sound chunks

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** One digit of one node's key was changed. That node took each new chunk for damaged and wrote it again, after the others had read it back and trimmed their logs. No restore could read those.

**Cause.** A wrong key and damage look alike, and nothing checked the key.

**Fix.** The archive has one name that is derived from its key, and a node that does not find its own does nothing there and says why. Being a name, it cannot rot and lock everybody out.
Whoever makes the archive's [identity](../archive-identity.md#the-identity) makes that name, and nothing retires until a second node has used the same key there. In 0.2.0 a majority voted on the key instead.
No node can know whether it has the key of the operator's folder, so `status` and `archive sync` compare the two.

**Failed tries.** At first, of two claims the first by name held, so one that arrived late could oust the key in use, and a stray file could lock all out. Now the key that opens a chunk holds.
Then the first node to reach a new archive claimed it. A model that tried to break that fix gave this node the wrong key: the others were locked out, and payments retired under its key alone.

**What else was weighed.** The key's fingerprint in `node.toml`. An archive that is added later is configured by hand, which is where keys go wrong, and would have had none.

**Test.** `ArchiveTest.aNodeWithAnotherKeyIsKeptOutWhetherOrNotTheArchiveIsClaimedYet`, `aClaimThatArrivesLateDoesNotOustTheKeyInUse` and `aForeignObjectIsNoClaim`;
`ClusterStatusTest.itNamesTheNodeWhoseKeyIsNotTheFolders`; `LostArchiveIT.syncDoesNotVouchForAnArchiveThatTheFoldersKeyCannotOpen`.
The first two were seen to fail when another key's claim is not refused.

On real nodes, with the first one's key changed, a restore failed before and now works.

**Cost.** A new kind of object, and a new field of the status.
