# A Pending write that `recover` lost never got a final status on its session

Kind: hang. State: fixed.

**Found by** a model testing the clients, as a lead.

**How it showed.** A session stayed open to a node that `recover` gave up. Its handle stayed Pending after the node had come
back.

**Cause.** `finals` can say only Committed or Invalid. The node gave the write up, and said nothing, as it had answered once.

**Fix.** The node ends the session. Every client then asks for the status, as the protocol already says, and gets `LOST`.

**Test.** `LostWriteIT`. It was seen to fail without the fix.

**Cost.** The session's other unanswered writes are unknown, and must be sent again.
