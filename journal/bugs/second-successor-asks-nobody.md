# A second successor took over without asking the first

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two successors were made from one folder, and the first had taken over. The second had an archive of its own, and its `archive take-over` succeeded though nobody vouched. The first had lost its mount of the archive, and both went on confirming payments.

**Cause.** The node looked for the last owner in its own archive, where there was none. It then asked the parent's nodes, which said that they had stopped, but not for whom.

**Fix.** `OldNodes.replace` goes by the parent's archive, after its moves. Reading the change showed four more ways to the same end, and each is refused too.

- The parent's archive cannot be read, so nothing shows who came first.
- An old node has already stopped, and the parent's archive has no record of this take-over. A successor now records its take-over there before it stops anybody, so that stop is another's.
- Two successors ask at once. Each looks again after it has stored its record.
- The parent is a rehearsal that began an archive of its own, and so is that archive's last owner. It must have been founded, or declared to be the real cluster.

**A wrong guess.** It seemed enough to replace the look at the own archive with one at the parent's. But the child of a rehearsal can be given production's archive as its own, so both are checked.

**Test.** `OldNodesTest`, and `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation`.

**Cost.** The operator must vouch with `--old-nodes-stopped` if the parent's archive is out of reach, even though all old nodes answer. The same holds if a release before 0.4.0 restored the parent, since those did not record that a take-over was meant.
