# After `recover`, `cert` found no leader whenever one of the nodes was elected

Kind: availability. State: partly fixed; open if no follower has a certificate that the folder trusts.

**Found by** reading, after `LostRevocationIT` had failed once in its set-up. That run kept no message, so it may have had another cause.

**How it showed.** The folder had revoked west-1's certificate, and `recover` went on with west-1 and so kept that certificate in use. While west-1 led, `cert revoke` ended with
"waited 15 s in vain for a leader". `cert confirm-revocations`, `replace` and `member` ask in the same way, and no bank is served before the confirmation. Usually a better placed node led by then.

**Cause.** The commands [send no order to a node that the folder has revoked](operator-orders-go-to-a-revoked-node.md), and took the folder's word over the cluster's.

**Fix.** Such a leader is asked if one of its followers has a certificate that the folder has not revoked, and a linearizable read of `sys.revoked` there lacks the leader's.

**Tests.** `LostRevocationIT` now gives west-1 the lead first, and failed that way without the fix. `NodesTest` has the case, and two in which the leader must still not be asked.

| Rejected | Why |
| --- | --- |
| Going by the followers' status alone | They name their leader, and the machine that replaced a revoked one has its name |
| `recover` strikes the revocation from the folder | Other copies of the folder would keep it, and so would this one after a recovery through the API |

**The same belief elsewhere.** `replace` and `member remove` revoked only what the folder had not, and so left such a certificate valid while they said that it was revoked. They now also go by `sys.revoked`, if they can read it.
The test is `MemberCommandTest.aCertificateThatARecoveryHasKeptIsRevokedAgainWhenItsNodeLeaves`, seen to fail without that. `cert list` still calls the certificate revoked while it is in use.

**What is left.** With no such follower, as in a cluster of one, the node first needs a new certificate from `cert rotate`. That is a [known issue](../../docs/known-issues.md#open-bugs), and the remedy has only been read from the code.
