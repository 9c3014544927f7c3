# While a node runs 0.2.0, a hand-over just after a start can be lost

Kind: crash or hang. State: removed with its feature.

**Found by** the model that [mended this between later releases](../steady-tests.md#a-hand-over-to-a-node-that-had-just-started). A review then noticed that `OlderRollingUpgradeIT` waits to avoid it.

**How it shows.** The leader steps down, its successor does not stand, and commits stop until an ordinary election. Nothing is lost.

**Cause.** For one lease after its start a node neither stands nor votes. Since 0.3.0 it says so in each acknowledgement, and the leader waits. Release 0.2.0 neither says nor hears that.

**Why it was not mended.** If the leader runs 0.2.0, it steps down whatever this release says, and the successor cannot stand early without breaking a lease that its last process may have backed. If only the successor runs 0.2.0, a newer leader could guess at a start from a gap in its acknowledgements. That was not built, since it cures only one direction and the operator would still have to wait.

**How it ended.** Release 0.5.0 [shares no cluster with 0.2.0](../old-releases.md), so the case cannot arise, and its test went with it.
