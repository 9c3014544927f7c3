# In a cluster that grew from one node, that node on an old disk confirmed itself and committed alone

Kind: loss. State: partly fixed.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it showed.** The only node's folder was copied, two voters were added, and the first rebooted onto the copy. It finished its roll call having asked
nobody, led a term of its own, and called Committed writes Invalid.

**Cause.** A roll call asks the voters of the best log that answers. With one voter, the caller's own answer ended it.

**Fix.** A caller that is the only voter it knows of also awaits every other node in its log's list or in its configuration. `recover` can give them up.

**Tests.** `GrownClusterTest`, whose three cases failed before the fix.

**Cost.** After a reboot, a lone voter waits for its non-voters, and for removed nodes that its `node.toml` still lists.

**What is left.** If `node.toml` is as old as the disk, nothing on that machine knows of the others. A [copy of the files](old-disks-on-a-majority.md) is then
still noticed, but an image of the whole machine is an old copy of the whole cluster as it then was.
