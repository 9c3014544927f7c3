# One damaged TLS record was FORBIDDEN, for a write that committed, and spoiled the client for good

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** One bit flipped on the line of a client with one node. Its Pending handle and a read failed with `FORBIDDEN`,
"no effect". After the next change of leader every current read timed out. It still did at 9bd4e92.

**Cause.** `Session.error` took any TLS alert for a refused certificate. A `Watch` that ended in an error left its ID unsettled
for ever, and reads wait for such an ID once there is a later term.

**Fix.** Only an alert about a certificate is a refusal. When all nodes do refuse, the handle fails with `UNKNOWN`, and its watch
goes on unheard, so reads work again once a node accepts the client. An ID that can never have a status, as after a restore, fails
one read and is then dropped.

**Test.** `WritesTest.onlyAnAlertAboutTheCertificateIsARefusal` and `aHandleThatWasShutOutIsUnknownAndItsWriteIsStillFollowed`,
and `ReadsTest.aWriteThatARestoreLostFailsOneReadAndNoMore`. All were seen to fail.

**Cost.** A refusal that came with some other alert would now take the whole timeout to report.
