# A new replica ran out of heap while it rebuilt its index

Kind: availability. State: fixed.

**Found by** an independent tester (a model), on seven machines with 300 million keys.

**How it showed.** An emptied replica copied the state, became ready, and ran out of its 3 GiB of heap 40 s later. It did so again at every start, so a lost disk could not be replaced.

**Cause.** One step of the rebuild took 32,768 transactions from the record's files, and wrote its run out only afterwards. The 100 million accounts had been opened by 27,600 transactions, so all their postings were on the heap at once. The step had been sized for transfers, which have one row each.

**Fix.** A full run is written out after any transaction, and a step ends after 32 MiB of rows. A run is also full at 24 MiB of keys, since an indexer chooses their length.

That alone did not make the tester's script hold, which has 12 million accounts and a heap of 320 MB. There the emptied node replays the whole log at full speed, and still died, in the window or the drain. A heap dump had 246 MB alive: 61 in the index's two runs, 52 in the record's open files, 34 in the window and 29 in committed batches. Each was bounded, but by a figure that was chosen for 3 GiB. The runs and the queues of committed batches now also keep to a share of the heap. The node then died half way, with 238 MB alive, 86 of them in the window and its batches. So under 448 MB the window takes a tenth of the heap, and no longer a fifth.

**Test.** `IndexRebuildTest`, all of whose cases failed before. [Bounds in bytes](../bounds-in-bytes.md) has the search for others of the kind.
