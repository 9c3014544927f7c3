# A restarted node contradicted the head that a session showed

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A cluster that was set back had issued an ID again. One node was restarted alone, and gave the other transaction's value to a
session that showed its head and read at its own ID.

**Cause.** A node that is only behind may answer about an ID that is Committed on it. The session took every `UNAVAILABLE` to mean that, but a node
that does not serve also gives that code for a contradicted head.

**Fix.** Being behind is a finding of its own. It needs the node to have commits of the head's own election, since a log that lacks that term may be
of the other side of a fork.

**Test.** `HeadsIT.aNodeThatDoesNotServeAnswersNothingToASessionWhoseHeadItContradicts`.

**Cost.** A lone survivor that missed an election refuses a client with a head of that election, also at a named version. A client without that head
is still answered.
