# A standby that had missed a replacement could not be failed over to

Kind: hang. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** The standby was down while a voter was replaced, and the voters' region was lost before it caught up. `failover` and `recover` then refused each time with "gets no answer from a-1", though a-1's stand-in ran and was linked.

**Cause.** The stand-in got the generation in the cluster's folder. The only surviving log listed the generation before, so the stand-in was no member. The refusal went by names, and so called the absent earlier machine silent.

**Fix.** A stand-in gets the generation that the most advanced answering log has for that voter. A plain `recover` cannot issue certificates, so it now says that the best log ends before the replacement, and that the node must be left out and replaced again.

**Test.** `FailoverIT.aStandbyThatMissedAReplaceGoesOnAllTheSame` and `RollTest.aRecoveryFromALogThatMissedAReplaceGoesOnWithoutTheNewMachine`.

**Cost.** A later `replace` gives the lost machine's generation out again. The failover has revoked that machine's certificate.
