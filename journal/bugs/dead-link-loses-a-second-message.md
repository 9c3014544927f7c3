# A sender that was told of a dead link could lose its next message too

Kind: crash or hang. State: fixed.

**Found by** `PeersTest.aLinkThatWentSilentIsReplacedAndItsSenderTold`, which failed now and then on a busy machine.

**Cause.** Two, both found by reading. A dead link's connections were closed one by one, so a sender that heard of the first could pick the next. And streams that were dialled
while the control stream was down were closed when it came back.

**Fix.** A link is dropped whole, dials under way included, before any sender is told. [Peer links](../peer-links.md) has the design.

**Test.** The same test. It now requires that the very first call to find a link is answered. It passed 12 runs of 12 on an overloaded machine.

**Cost.** None.
