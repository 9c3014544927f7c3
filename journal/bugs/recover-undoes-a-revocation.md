# `recover` let a revoked certificate back in

Kind: security. State: partly fixed.

## Who found it

A model testing the operator's tools.

## How it showed

A name was revoked while one node of three was down. The other two lost their disks. After `recover`, all three accepted
the certificate again, while `cert list` called it revoked.

## The cause

A revocation is a row, and was lost with the other last writes. `restore` takes revocations from the cluster's folder,
but `recover` did not.

## The fix

The request carries the folder's revocations. Each node that goes on first checks it, and answers with the revocations that it knows, since a
damaged disk may still have [its copy](stateless-node-forgets-revocations.md). Then all of them put the union in force and on disk, and only then
does the asked node finish its roll call. Any node that serves commits the keys that it holds and the table lacks, so the command need not outlive the election.

The certificates of the nodes that go on are left out, and the answer says so: a lost `replace` may have revoked the very machine that has the best disk.
A caller whom the folder has revoked is refused.

## The test

`LostRevocationIT`. It recovers one node of three, so that no leader is possible, and asks all three as each revoked name. It was seen to fail without the second round.

## The cost

A second round between the nodes, and new fields in `RecoverRequest` and `AdminReply`.

## An earlier try

The command waited for a leader and revoked again what was missing. The certificate worked from the election until then, and for good if the command was stopped.

## A fault of the fix

A model testing it found that `recover` refused if the folder had revoked the name of a removed node that an old `node.toml` still listed. The keys were judged
like new revocations, which may not name a member. Now only the names of the nodes that go on are left out
(`CommandsIT.recoverTakesTheRevokedNameOfANodeThatIsStillConfigured`, seen to fail when a member's name is refused again).

## What remains

A revocation that was made through the API, and held only by the lost disks, stays lost: `LostRevocationIT.norIsOneLostThatNobodyRemembers`, a known issue.
No fix exists. The remaining disks and the folder are the same whether or not it was made, so only refusing every certificate would shut that one out.

Procedures read the table, so a revoked bank's grants end only with the commit, which is tried within 250 ms of the new leader's lease.
