# A deposed leader's late heartbeat made a sound follower call its disk lost

Kind: crash or hang. State: fixed.

**Found by** a model testing the core, as a lead from reading the code. It was reproduced on one node's consensus code, and never seen on real nodes.

**How it showed.** A follower in term 2 installs a checkpoint that ends with entries of term 1, which the leader of term 3 has committed. Then a heartbeat of term 2 arrives, whose leader lacks them. The follower
becomes unconfirmed, and counts as a lost disk until a majority confirms it again.

**Cause.** It took any leader that lacks one of its commits for the result of a `recover`.

**Fix.** It withdraws only once that leader has itself committed past the point where their logs part. A deposed leader never has.

**Test.** `FollowerTest`, whose first case failed before the fix.

**Cost.** A node that a recovery gave up withdraws at the new leader's first commit, and no longer at its first heartbeat.
