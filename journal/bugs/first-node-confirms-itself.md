# In a cluster that grew from one node, that node on an old disk confirmed itself and committed alone

Kind: loss. State: open where no head is in reach.

**Since 0.3.0.** A client's head stops the image, by the rule of [floors](../floors.md). That some head is in reach is an [assumption](../../docs/assumptions.md). See `GrownClusterTest.aClientsHeadStopsAnImageOfTheWholeFirstMachine`. The rest of this page describes 0.2.0.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it showed.** The only node's folder was copied, two voters were added, and the first rebooted onto the copy. It finished its roll call having asked
nobody, led a term of its own, and called Committed writes Invalid.

**Cause.** A roll call asks the voters of the best log that answers. With one voter, the caller's own answer ended it.

**Fix.** A caller that is the only voter it knows of also awaits every other node in its log's list or in its configuration. `recover` can give them up.

If `node.toml` is as old as the disk, the machine's [logbook](../logbook.md) or the [birth mark](old-disks-on-a-majority.md) shows that the disk is old, and the node waits.

**Tests.** `GrownClusterTest`. Its cases failed before their fixes, but for `norIfItsWholeMachineIsAsOld`, which is marked as a known issue.

**Cost.** After a reboot, a lone voter waits for its non-voters, and for removed nodes that its `node.toml` still lists.

**What stays open, and why.** An image of the whole machine, from before any other was added, is an old copy of the whole cluster. Until another node reaches it, it is in the very state of a
cluster of one after a power cut, which must serve. Waiting a while for callers would only move the loss to a longer partition.
