# A bucket that stalls, throttles or goes cold

**Problem.** The archive had only met small, healthy servers. Three mock buckets, each doing what S3 documents, broke it:

| The bucket | 0.2.0 | Now |
| --- | --- | --- |
| Stops reading one HTTPS upload | That node archived nothing for the 300 s that were watched | It goes on after the attempt's minute |
| Answers `503 SlowDown` for 10 s | A restore exited after 2 s, and a copy of the state began again | Both finish |
| Moves old objects to a cold class | No copy was finished again, and a failed restore named no object | Two new copies in 40 s, and the restore succeeds |

Each was run once, against a mock on loopback. Nothing ran on Amazon S3.

**The stall.** The SDK ends an attempt by closing its socket, and the JDK's TLS socket waits for the blocked write before it closes. Apache's client turns lingering off first, and so does not wait.
It adds four jars. The SDK's Netty client was not tried, since every caller here blocks.

**Throttling.** One number of attempts serves all errors, so the two kinds get different pauses: at most 100 ms after a failure, and up to 25 s after `SlowDown`.
A bucket that is down therefore still shows in `status` at once.

**Cold objects** count as lying on a bad sector. That needed no new rule: such an object is written again where a node still has its content, and it never makes the archive seem shorter than it is.
