# `recover` let a revoked certificate back in

Kind: security. State: open if every copy is lost.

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

## A revocation that nobody remembers

One that was made through the API, and held only by the lost disks, stayed lost in 0.2.0. This page used to say that no fix exists, since the remaining disks and the folder
are the same whether or not it was made. That assumed that only they hold evidence, and that nobody is asked. Two rules now drop both assumptions.

1. **`revoke` succeeds only once the archive has it,** and a recovery that may lose commits reads the archive's revocations. They are objects of their own, so they outlast a log that is given up.
2. **After such a recovery, only administrators are served until one confirms the list.** The recovery adds a key `lost/ID` to the revocations that it puts in force, and the confirmation commits `confirmed/ID`.

The tests are `LostRevocationIT.revokeSucceedsOnlyOnceTheArchiveHasItAndRecoverAppliesOnlySignedOnes` and `LostRevocationIT.aRevocationThatNoDiskRemembersCanBeRepeatedBeforeAnyBankIsServed`.
The cost is one more command in a rare emergency, and a `revoke` that reports failure while the archive is down.

| Rejected | Why |
| --- | --- |
| Writing to the archive before the commit | A stolen key could not be shut out while the archive is down |
| Failing `replace` and `member remove` in the same way | An outage of the archive would keep a dead machine from being replaced |
| Closing at the recovery's entry in the log | The entry does not say whether anything can have been lost, so a harmless `recover` would close too. So would one of long ago, after an upgrade |
| Refusing `recover` whenever the archive cannot be read | One damaged object in a write-once bucket would block it for good. It refuses only while the roll call would wait for the archive anyway, and otherwise says what it could not read |

## What remains

If every copy is gone, only the administrator's own records can tell. An administrator whose own revocation is gone can confirm, as it could have run `recover`. That is an assumption in the guarantees.

Commit 4eb4183a had the authority's key confirm instead. The node took the confirmation only from a certificate that was named after the recovery, which the command issued.
`LostRevocationIT.aRevocationHoldsThoughNoDiskAndNoAdministratorRemembersIt`, the known issue, failed as before. The revoked administrator also kept every other right, such as to read and fund all accounts, and the API could no longer confirm. So it was taken out.

With no archive, the remaining disks, the folder and any earlier backup have the same bytes whether or not the revocation was made. Whatever `recover` or `restore` then does, it does in both cases. It could shut the revoked one out only by shutting everybody out, which `init --new-authority` offers.
