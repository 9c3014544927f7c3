# Clients did not believe a cluster's only voter

Kind: crash or hang. State: partly fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55.

**How it showed.** A cluster had one voter and two non-voters that were down, or had failed over to a standby of one node. It committed every write, but the Java client and the command got `UNKNOWN` for writes and `UNAVAILABLE` for reads, since the node "may be revoked".

**Cause.** The [check for revoked nodes](clients-trust-a-revoked-node.md) took three members to mean that a commit needs two of them. It counted non-voters too.

**Fix.** A greeting now says which members do not vote, and a client that has heard of a lone voter from a node in good standing asks for no second word. The command also knows the voters from the cluster's folder, and passes that on with `oneVoter()`.
A second tester (a model) found that an idle client missed the change, so each greeting now counts at once as a word for the other nodes.

**What remains.** A new client that has only three addresses is still refused, and its error now says to give one. Believing the node's own claim is the old bug, as a revoked node says just the same.
A proof would need the former voters' or the authority's signature. A failover after a region's loss has no former voters, and a founder that was once alone could replay such a proof after its revocation. That was not built.

**Test.** `SchedulingTest.aClientThatHasMetALoneVoterOutlivesItsNonVoters` and `aNewClientThatIsToldOfALoneVoterNeedsNoNonVoter` were seen to fail without the fix. `MembersIT` has the command and the greeting on real nodes. `norDoesOneThatHasOnlyTheirAddresses` is expected to fail.

**Cost.** A lone voter that is revoked after the cluster has grown is believed by a client that has heard of neither.

**Not changed.** The same tester showed that JavaScript sends NaN as `null`, and that `"amount": null` captures a whole hold. Most JSON libraries write `null` for a field that was not set, so refusing it would break sound callers, and the node never sees the NaN. The manual now says so.
