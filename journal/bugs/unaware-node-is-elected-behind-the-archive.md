# Nodes that know the archive to be ahead elect one that does not, and it commits

Kind: loss. State: open.

**Found by** a model that tried to break [the fix for a leader behind its archive](leader-commits-behind-its-archive.md), on real nodes at 8de3a2a.

**How it showed.** Two of three disks were lost, and the survivor lacked 30 archived payments. After `recover`, two nodes said that the archive was ahead. The third lacked its mount, was restarted, and was elected while the others paused.
244 payments were Committed, and `status` exited with 0. The restore that it advised then lost them.

**Cause.** Only a leader's own knowledge stops its writes. Followers that know better still vote for it and acknowledge its entries.

**Left to try.** A node that knows the archive to be ahead could grant no votes, or tell its peers the end that it saw. `status` should count any node's knowledge as a limit.

**Test.** `ArchiveAheadTest.norDoesItCommitWithTheOthersVotes` is a known issue.
