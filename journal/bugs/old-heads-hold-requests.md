# After a second change of leader, requests waited up to 2 s for their clients' heads

Kind: promise. State: fixed.

**Found by** restarting the leader of seven machines at 90,000 writes a second, 14 s after a hand-over.

**How it showed.** Commits stopped for 0.1 s, and the nodes timed no write above 0.2 s. Yet some banks waited 1.7 s.

**Cause.** A client keeps the last heads of each leader, and shows them all to every node when the leader changes. The node holds its requests meanwhile.
The older heads had left the log's memory, which lasts 1.5 s at that rate. So each node read about 400 of them from disk, one at a time.

**Fix.** A node remembers the last 4,096 heads that it has found in its log. Most were shown at the change before, while they were still in memory.
A node that has just started remembers none, so a client does not move to a less busy node until that has checked its heads.

**What remains.** A client whose only near node has just started still waits for the disk.

**Test.** `OldHeadsTest`, two of whose three cases fail without the fix. The client's rule has no test. The same restart then had no wait above 0.29 s.
