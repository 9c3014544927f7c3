# A node whose log was slow to read never replayed it, was elected, and stopped the cluster

Kind: crash or hang. State: fixed.

**Found by** a model testing the replication core at a67a63e. The simulator still showed it at b58e6aa.

**How it showed.** A node restarted with 10 MB to replay, on a disk that took 20 ms for each read. It never applied an entry. It won the next
election all the same, and nothing committed although the other two were healthy.

**Cause.** A read that failed was never answered, so the applier asked again after 2 s, and threw away the answer to the earlier read. No read
of over 2 s ever counted. And a leader gave way only if its window was full, which one that applies nothing never has.

**Fix.** Every read is answered, with no entries if it failed, and none is repeated while it runs. Reads for a follower had a like timer of 1 s,
and piled up without bound behind a slow one. A leader whose store is 2 s behind its log hands over to a member that has applied it.

**Tests.** The three of `SlowReadsTest`, which failed before the fix.

**Cost.** None known.

**Wrong guess.** Keeping such a node from being elected would not do: it may alone hold the longest log.
