# A cluster that had been taken over committed again after a restart without its archive

Kind: loss. State: fixed.

**Found by** a model that tried to break the fixes, on real nodes at f34ac58f.

**How it showed.** A restored cluster ran `archive take-over`, and its parent stopped. The parent's archive was then unmounted, as an operator might do when retiring it, and its process was restarted.
It answered Committed to a write, which its successor would never have.

**Cause.** `ArchiveWatch` knew of the take-over only in memory. A reboot would have waited for the archive, but a process that its witness confirms does not.

**Fix.** The node keeps the reason in the file `archive/stopped`, and starts stopped if that exists, sound or damaged. It deletes the file once the archive itself says otherwise, so a mistaken take-over can still be undone.

**Test.** `ArchiveAccessTest.aTakeOverOutlastsARestartWithoutTheArchiveUntilItIsUndone`, seen to fail without the fix.

**What is left.** A parent that has never reached the archive since the take-over [cannot know of it](../archive-identity.md#what-is-left).
