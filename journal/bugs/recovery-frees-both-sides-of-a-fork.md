# A recovery freed both sides of a fork to serve and to elect

Kind: loss. State: fixed. No release had it.

**Found by** the simulator's [random disasters](../floors.md).

**How it showed.** After a fork, `recover` gives up all floors of earlier terms, and the news travels with hellos. Each node that heard it stopped halting.

- Until the break was Committed, nodes of both sides answered reads again, and called the other side's IDs Invalid.
- If the given-up side was a confirmed majority, it could elect one of its own. The commits that the operator had chosen to keep were then lost instead.
- If that majority called the roll, it waited for ever for a log that it could not copy, and `status` gave no advice.
  The source of that log compared IDs alone, and did not even answer if the asker's last ID fell inside one of its own entries.

**Cause.** The floors were all that kept those nodes from acting, and the recovery put nothing in their place.

**Fix.** A node that knows of a fork serves nothing until it has committed the break. A node that a floor had barred must call the roll when it hears of a recovery, and so must copy the chosen log before it votes.
If its own commits are in the way, it asks for an empty data folder.

That fix missed a node that was cut off for the whole recovery. Nobody spoke of the recovery any more when it returned, and the first head of the new epoch made it forget the fork.
It then served its own side until it had caught up. Such a head now counts as news of the recovery. The seeds leave no member out of a recovery, so this was found by reading, and then shown by a test.

That second fix kept only the floors that the node's own committed log contradicts. A node may also know of the fork from a peer, by a floor that lies beyond its own commits. It still forgot that one, and called its given-up IDs Committed again.
The test passed by the luck of its one seed: 20 of 25 seeds failed, which showed when an unrelated change sent one more message. Every floor that marks a fork is now kept until the break.

**Tests.** `EndOfForkTest`, on five seeds, and the planted `serve-before-the-break`.

**Cost.** If the given-up side is a majority, the operator runs `recover` again after emptying it.
