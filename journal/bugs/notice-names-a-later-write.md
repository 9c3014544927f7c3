# The Java client's `ROLLED_BACK` named the newest lost write, and then came again

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at 0b9e599, with its recorded check.

**How it showed.** A client submitted a write every 15 ms while its leader was deposed. In 13 checks of 56, a read named a later write than the first that was lost, and the next read named an earlier one.
A program that resends from the named write on would leave some out. No read stepped back in silence.

**Cause.** A current read is sent with the client's newest write, and a node refuses it by that ID. The client passed that on before the statuses of its earlier writes had arrived.

**Fix.** The read is tried again until no earlier write of that term is unsettled. Nodes settle all of a connection's writes at once, so they did not have the mistake.

**Test.** `ReadsTest.theNoticeNamesTheFirstLostWriteThoughANodeNamesALaterOne`, seen to fail without the fix.

**Cost.** Such a read may take one more round trip and a short wait.
