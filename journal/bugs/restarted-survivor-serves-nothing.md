# Without a majority, a node that restarts serves no committed reads

Kind: crash or hang. State: partly fixed.

**Found by** reasoning in the journal of 0.1.0, and shown on real nodes by a model reviewing it. It still showed at b58e6aa.

**Cause.** A restart forgets the watermark. The node serves only once a leader in office has announced one, so that its reads never step back.

**Fix.** The witness keeps the watermark, and a process that it confirms starts from there. Such a node gives final statuses at once, and serves any read that names a
committed version with `at`. Those answers are the same on every node, so they cannot step back.

**What remains.** A committed read with no version is still refused. Serving it was tried: the known issue's test then passes, and
`aMachineThatReturnsAloneDoesNotStepBackFromWhatItsSpareServed` fails. A machine whose member has [run on a spare](moved-member-votes-with-its-old-disk.md) has
a witness too, and with no peer in reach sees just what this survivor sees. It would answer from an old disk, which trades a wait for a wrong answer.

**Ruled out.** Having every new boot wait some seconds before it serves, so that a survivor that was down for less knows that no spare has. That delays each
reboot, and helps only the quickest restarts.

Serving a client whose own head the node holds was built in b74b14d2, and taken out again. That client had seen nothing later, but another may have, and the manual promises that
one node never steps back, whoever asks. `LostMajorityIT` checks the refusal with the command line.

**Tests.** `RejoinTest.aSurvivorThatIsRestartedWithoutAMajorityGivesFinalStatusesAndNamedVersions`, seen to fail without the fix.
`aSurvivorThatIsRestartedWithoutAMajorityServesCommittedReads` is a known issue: its read gets `UNAVAILABLE`.

**Cost.** A witness slot is 16 bytes longer; older ones are still read. A member that `recover` gave up now remembers its last commits through a restart, and so more often needs an empty folder.
