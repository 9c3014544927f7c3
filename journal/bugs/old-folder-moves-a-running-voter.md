# `member add` went by the folder, where only the log knows

Kind: outage. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| From an old copy of the folder, `member add` of a voter's name made the others drop it and dial another host | The address was compared only with the folder's, and an addition of a member succeeds so that it can be repeated | It is compared with the leader's too. The address book ignores an earlier machine's listing |
| A repeated `member add` ended a drain | Every listing ended it | Only one that changes the book does. A founder is not listed again |
| `member remove` left a certificate from another copy valid (reasoned) | It revoked what the folder's register had | The certificate that the node shows joins the register first, also in `replace` |

**Tests.** `MemberCommandTest.aNameThatAnotherCopyOfTheFolderHasGivenAwayIsNotAddedElsewhere` and `aRemovalRevokesTheCertificateInUseThoughAnotherCopyOfTheFolderIssuedIt`, `AddressBookTest`, and the drain in `FailoverIT`.

**Rejected.** The book could refuse a new address within a generation, but a stand-in needs just that, and a leader of 0.5.0 would refuse a field that tells the two apart.

**What is left.** The cluster does not record its members' serial numbers. So another copy's certificate of a node that is down must be revoked from that copy. The command says "from this folder".
Two additions of one new name in the same second can still both pass.

Two more bugs of `member add` are open. An independent tester (a model) found both by reading, and tests in `MemberCommandTest` show them. No fix was tried.

- A stand-in has the lost machine's generation, so a folder from before a forced failover passes `MemberFiles.requireCurrent`. Comparing addresses would find it, but would also refuse a current folder while the leader's own file is behind.
- `MemberFiles.renamed` replaces the first node's name anywhere in a path. The folder does not keep the pattern of `init --data`, and replacing only whole words would break one such as `/srv/disk{node}`.
