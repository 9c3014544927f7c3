# A node with a wrong `archive.key` wrote over the others' sound chunks

Kind: loss. State: partly fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** One digit of one node's key was changed. That node took each new chunk for damaged and wrote it again, after the others had read it back and trimmed their logs. No restore could read those.

**Cause.** A wrong key and damage look alike, and nothing checked the key.

**Fix.** The archive has one name that is derived from its key, and a node that does not find its own does nothing there and says why. It is made by the first
node that finds no chunk, or can open one. Being a name, it cannot rot and lock everybody out.
At first, of two claims the first by name held, so one that arrived late could oust the key in use, and a stray file could lock all out. Now the key that opens a chunk holds.
A node with a wrong key may still be the one that begins an archive. No node can know that, so `status` and `archive sync` compare the nodes' keys with the folder's, which a restore uses.

**Test.** `ArchiveTest.aNodeWithAnotherKeyIsKeptOutWhetherOrNotTheArchiveIsClaimedYet`, `aClaimThatArrivesLateDoesNotOustTheKeyInUse` and `aForeignObjectIsNoClaim`;
`ClusterStatusTest.itNamesTheNodeWhoseKeyIsNotTheFolders`. The tester's script now restores. The refusal of `sync` was seen on real nodes, and has no test.

**Cost.** A new object, a new field of the status, and one more listing in each of a node's steps. Two nodes that claim a new archive at once, with different keys, may both write for one step.

**Still open.** A model that tried to break this fix found that a node with a wrong key claims a new archive if it comes first. The others are locked out and keep their logs.
If it leads, payments retire under its key alone, and they are lost if that key is thrown away and those logs go too. `status` and `archive sync` now compare its key with the folder's.
`ArchiveTest.evenIfItComesFirst` is expected to fail. Not tried: a claim that needs a majority, or the key's fingerprint in `node.toml`.
