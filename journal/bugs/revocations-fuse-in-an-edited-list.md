# Two revocations fused into one line of the cluster's folder

Kind: security. State: fixed.

**Found by** a model testing the operator's tools at 55806fe.

**How it showed.** `certs/revoked/keys` had been edited, and lacked its last newline. `status` made `name/west` into `name/westname/east`, so the folder knew neither name.

**Cause.** It appended without looking at the file's end. No other text file is appended to.

**Fix.** It ends an open line first. Blank lines, and blanks around a key or a service name, are passed over: they hid a revoked name too, and `recover` refused them.

**Test.** `MainTest.aRevokedNameGetsNoNewCertificateAfterTheListOfRevocationsWasEdited`, seen to fail without the fix.

**Cost.** None. A line that has already fused must be split by hand.
