# After `recover`, `cert` found no leader whenever one of the nodes was elected

Kind: availability. State: fixed.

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
The test is `MemberCommandTest.aCertificateThatARecoveryHasKeptIsRevokedAgainWhenItsNodeLeaves`, seen to fail without that. `cert list` called the certificate revoked while it was in use. Since 0.6.0 it asks the cluster, and calls it `kept` (`theRegisterGoesByWhatTheClusterHasRevoked`).

**With no such follower,** as in a cluster of one, release 0.5.0 still found no leader. Such a leader is now asked if a majority of the folder's voters follow it, no node that answers follows another,
and its own `sys.revoked` lacks the certificate. No other cluster can then have shut it out. The test is `NodesTest.aLoneLeaderWhoseCertificateARecoveryHasKeptIsAsked`, which had been expected to fail.

The price is that the command believes a thief who has a lone node's revoked key and its address. Every other caller that knows only one node does too.
