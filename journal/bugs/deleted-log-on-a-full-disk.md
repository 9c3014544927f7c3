# A node whose log was deleted on a full disk threw away the commits in its memory

Kind: loss. State: fixed, by [the cure](#the-cure) at the end of this page.

**Found by** a model that tried to break [the fix for a deleted segment](deleted-open-segment-takes-writes.md), at 57d9843. That fix had caused it, and no release had it.

**How it showed.** Another file filled a lone node's disk, and somebody deleted the segments, which freed too little. Of 200 Committed writes, none or 39 were left, with no crash.

**Cause.** The node opened its storage again, and relied on the flush at closing. A failure of that flush is ignored, because the log has the rest. Here it did not.

**Fix.** With its log gone, the node lets go of the deleted file, and drains and flushes until the disk takes it. It says that it must not be killed.

**Test.** The full case of `DeletedLogIT`, seen to fail without the fix. If a flush happens to come just before the deletion, it passes either way.

**Cost.** Such a node does not stop on `SIGTERM` until there is room.

**That fix was too narrow.** I had noted two gaps by reading and left them. Another such model showed both at 2435b1c.

- If the disk filled just after a flush, the small file `flushed` was never saved, and a lone node exited at every start. That is now part of the wait. `FULL_AFTER_THE_FLUSH` was seen to fail before.
- **Still open:** once a quota has stopped RocksDB, it takes no flush until it is opened again, which drops the commits. `DeletedLogIT.andAfterAQuotaHasStoppedItsEngine` is the known issue.

**Failed try.** Asking for no flush until a probe file can be written. The drain's own flush had met the quota by then, and all 200 writes were lost as before.
Writing the deleted segment back from its open descriptor might work, and was not tried.

**Wrong guess.** The known issue's test passed at first. The Java client's request IDs go to a file of their own, which meets the quota before RocksDB does. It now writes without them.

## The cure

Each unflushed segment now has [a second hard link](../second-links.md), from which the node puts it back. No flush is needed, so the quota no longer matters, and the wait for room is gone.
`DeletedLogIT` passes under a quota, with and without a kill, and no longer needs `recover`.
