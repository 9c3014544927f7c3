# An export that moved from a node of 0.3.0 to an upgraded one was called damaged

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The export ended with "its rows are not those that the nodes have read". One version also had different hashes from the two releases.

**Cause.** A node lists its own release's built-in tables at every version, and 0.4.0 has added `l.ho-passing`. The command had one node's list, and the signer hashed another's.

**Fix.** That table belongs to an export only if it has a row there, which it can have only after the upgrade. In the signed hash its name goes with each of its rows, so the walk needs no further state.

**Rejected.** Leaving out every empty table would have changed the hash of all exports from that of 0.3.0.

**Test.** `ExportedTablesIT`.

**Cost.** A later release that adds a built-in table must list it in `RowChain`.
