# A repeated forced failover forked a cluster that served again

Kind: loss after an operator's mistake. State: fixed, but for the case at the end.

**Found by** an independent tester (a model), on real nodes with the first fix of [a failover that misread the cluster](failover-misreads-the-cluster.md). Release 0.5.0 does not refuse either.

**How it showed.** A first `failover --accept-risk` wrote the folder and timed out. The voters came back, although it had said to keep them off, and the standby followed their leader. The repeat was not refused in any of seven runs. In one, 47 of 170 Committed writes became `LOST` with exit code 0.

**Cause.** The command asked whether the majority was lost only while it still had files to write. Nor did it ask again during its wait of up to 30 minutes.

**Fix.** A repeat, and each look during the wait, stop if a named node follows a leader for 10 s on end while no node leads that has the stand-ins' addresses.
The first run's test, "any node has a lease", would not do here, since a repeat must finish a failover whose recovery has succeeded. Nor would the leader's name, which a stand-in shares with the machine that it replaces.

**A failed try** asked only whether one of the named nodes led. The tester's script still broke it: the command learns the old machine's address from the standby, and so that machine answered under the stand-in's name.

**A second failed try** took only a lease for the sign of a leader. Another tester installed the standby's new file first, as the command says to. Its answers then went to the stand-ins' addresses, so it followed the old leader without a lease, and 325 of 462 Committed writes were lost. A node that names a leader now counts, since it forgets one that has fallen silent.

**Test.** `MemberCommandTest.aRepeatedFailoverRefusesOnceTheLostVotersAreBack`. The look during the wait has no test of its own.

**What stays.** Voters that return where no named node hears them cannot be noticed. That is the risk that `--accept-risk` names.
