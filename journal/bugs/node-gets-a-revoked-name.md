# A node was given a name that had been revoked, and a restored cluster never started

Kind: crash or hang. State: fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** A removed node was revoked by name. `member add` and `cert rotate` then took that name, and the node never joined. `init --from` gave it to a third machine by itself,
so the restored cluster waited for ever for a founder that the others refused.

**Cause.** [Only a client's certificate](revoked-name-gets-a-certificate.md) was checked against the folder's revocations.

**Fix.** `member add`, `replace`, `cert rotate` and `init --from` refuse such a name before they change anything. For `init`, give its region another name.
The folder does not know of a name that was revoked over HTTPS or from another copy, as a model that tried to break this fix showed. So the leader too refuses to add or replace a name that is in `sys.revoked`.

**Test.** `MainTest.aNodeWithARevokedNameGetsNoCertificate` and `MemberFilesTest.aNodeIsNotTakenForAClientOfTheSameName`. Both fail without the check, and `MembersIT.aNameThatOnlyTheClusterKnowsToBeRevokedIsGivenToNoNode` without the leader's.

**Cost.** None.
