# A forced failover named a node that the best log lacked

Kind: outage. State: open.

**Found by** an independent tester (a model), three times on real nodes. Release 0.5.0 has it too.

**How it showed.** One standby was down while a second was added, and the voters were lost before either had that change. `failover --accept-risk` asked for the second to be started, and then ended with "b-2#1 is not among the members", however often it was repeated. Stopping that node and running `recover` by hand worked, but no message says so.

**Cause.** `StandIns` names every node that the folder has in the region, and `Roll` refuses a node that is no member.

**No fix was tried.** The likely one is to wait for such a node, as it may have the best disk, leave it out of the order if the best log still lacks it, and add it again afterwards.

**Test.** `FailoverIT.aStandbyThatMissedTheAdditionOfAnotherGoesOnAllTheSame`, which is expected to fail.
