# The peers dropped the version of a live pin

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** An audit got `TOO_OLD` in two ways. Its pin had moved to another node during a pause, and that node was then killed. Or the pin's node had returned with an empty disk.

**Cause.** Each node tells the others its oldest pin every 2 s, and they dropped their hold at the first message without it. So they could hear of the old pin's end before they heard of the new pin. And an emptied node said that it had none.

**Fix.** A node goes on naming and keeping a version for five more messages after its release. Each message also names the start that sends it, and only that start can end a hold. Otherwise the hold lapses after the longest lease.

**Rejected.** Letting every hold end only by its lease: each short audit would then keep ten minutes of history on every node.

**Test.** `PinHoldsTest`.

**Cost.** History is kept for 10 s after a release, and for up to 10 minutes after the restart of a node that had pins. A node of 0.3.0 still ends its holds at once.
