# One wrong clock let an expired certificate pay, and forbade a valid one

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on three real nodes of release 0.5.0.

**How it showed.** A node whose clock was 30 minutes behind took a payment from a certificate that had ended 10 minutes before. One that was ahead gave the final `FORBIDDEN` to a valid one.

**The cause.** The check of each request read the machine's own clock, though all else goes by the majority's.

**The fix.** It reads the majority's. The TLS handshake still goes by the machine's clock, but a failed handshake is no answer: a client tries another node.

**Elsewhere.** Nodes that lack room for a second state take turns at deleting theirs, and each went by its own clock. That was found by reading, and now goes by the majority's too.

**The test.** `ArchitectureTest.theFrontJudgesNoCallerByItsOwnWallClock`. The tester's script shows it on real nodes, with a library that shifts one's clock.
