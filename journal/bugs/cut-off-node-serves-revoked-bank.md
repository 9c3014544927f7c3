# A cut-off node went on showing a revoked bank the data that it had

Kind: security. State: fixed from the moment that a revocation is answered.

**Found by** a model reviewing the code at a67a63e. The manual admitted it.

**How it showed.** 15 s after a revocation and a withdrawn grant, a node that was cut off before them still answered both banks'
committed reads.

**Cause.** It cannot learn of the revocation, and went by its old rights for ever.

**Fix.** A node shows members and auditors data only if it has applied a watermark that it knew under a lease in the last 10 s. That covers gets,
scans, indexes, queries, history, tables, digests and feeds. A lease alone would not do: a follower that gets heartbeats and no entries has one.

**Tests.** `RecentRightsTest`, seen to fail without the fix, and `CutOffIT.aCutOffNodeShowsARevokedBankNothing`, which was a known issue. That test asked for the refusal as soon as the
lease had ended, and now waits for it.

**Cost.** After 10 s without a majority, members and auditors get `UNAVAILABLE` for committed reads, which 0.1.0 served for as long as the outage lasted.
So they do on a node that is 10 s behind. Final statuses go on.

**Wrong guess.** This page first argued that no fix keeps the other promises. A node does see the same whether the others are dead or have revoked
the bank behind a cut. But reads without a majority were the manual's offer and not a requirement, and need not be given up for everyone.

**Second fix.** The first fix left operators and administrators unbounded, since nobody could otherwise look at the books in an outage. A stolen administrator's key could so read everything from any node that was cut off
before its revocation. Now the bound holds for every role, and the exception goes by place: those two roles still read if their connection began on the node's own machine. A thief then needs a login there as well as the key.
`recover` had borrowed the reads' check of revocations, and would have been refused in every outage. It now checks only the revocations.

| Rejected, by reasoning | Why |
| --- | --- |
| A longer bound for administrators | An outage can last longer than any bound that is of use against a thief |
| A secret in the data folder, which the caller shows | It needs a new header on every interface, and the rights of the node's user. The address needs neither, and an SSH tunnel passes |
| A switch that opens a node for reads | Whoever may throw it remotely may be the revoked one, and a restart loses the reads that name no version |

`RecentRightsTest.aCutOffNodeEndsUpServingNobodyWhoMayHaveBeenRevoked` failed until then.

**Third fix.** A login was no second proof, since a revoked operator may still have one, and a proxy gives one to all its clients. The node now asks the kernel which user has opened the connection.
Only root and the node's own user read in an outage, and both can read the data folder anyway. That needs no new header. `LocalSocketsTest` covers it.
It costs one read of the kernel's table of sockets for each such connection in an outage, and the reader needs `sudo`.

**Fourth fix.** `cert revoke` came to return only once every node had the revocation, or had stopped showing data. `POST /v1/revoke` and the Java client still returned at the commit.
Now the node that takes the request waits (`RightsSpread`), so the promise is the same on every interface. While a node is down, that takes 11 s. The 10 s after which a single request is `UNKNOWN` had to end at the commit, or no such revocation ever succeeded.
`replace` and `member remove` ask for no wait, since a node's certificate reads no data and its machine is usually dead.

`CutOffIT.aCutOffNodeShowsARevokedBankNothing` now reads as soon as the revocation is answered, where it used to sleep for 12 s. It fails without the wait.

**What remains.** The 10 s between the commit and that answer, and the same after a grant is withdrawn. Commit f0d4c94f showed data only under a lease, and still had a window, since the others commit within the follower's lease.
A node sees the same whether its last message is late or a revocation has committed behind a cut. So every node that answers from its own state has such a window, and only its length can be chosen. A linearizable read asks a majority, and has none.
