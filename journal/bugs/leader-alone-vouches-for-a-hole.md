# Payments retired into a folder that only the leader had

Kind: loss. State: fixed.

**Found by** a model that tried to break c08fb66, which had brought it in.

**How it showed.** An archive was added late, and on the leader its URL led to a local folder. The payments retired from all three nodes, and went with that machine. A wrong key on the leader did the same.

**Cause.** Each node keeps ordinary log until it has seen it in its own archive. The rows that [fill a hole](late-archive-retires-nothing.md) were stored and read back by the leader alone.

**Fix.** That part of c08fb66 is undone for clusters of more than one node: they fill no hole, and retire nothing past it.

**Test.** `UnbrokenLogTest.nothingRetiresOnWhatOnlyTheLeaderOfSeveralHasStored`. With `alone` true, the same steps retire everything, as the test before it requires.

**Cost.** The disks of such a cluster grow again, which is the lesser fault.

**Left to try.** Have a majority read the stored rows with their own URL and key, and tell the leader before it retires them.
That [a majority began the archive](wrong-key-overwrites-the-archive.md) is not enough, as a leader's stale copy of the folder shows the same.
