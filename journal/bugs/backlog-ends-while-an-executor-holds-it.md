# A node called itself full at the end of an election's backlog

Kind: needless slowdown. State: fixed.

**Who found it.** The developers. A simulated scenario failed once telling the watermark first was deleted. It then failed on 19 of 24 other seeds without that deletion too, so it had passed by luck.

**How it showed.** With about 80 of 2,000 writes left, the node told its clients to hold their writes back.

**The cause.** The backlog ended as soon as no waiting write was late. An executor that takes the last writes empties the queue, and gives back those that it has not run in time. They were then late writes outside a backlog.

**The fix.** The backlog ends once the queue has not stood for 50 ms.

**The test.** `WritePathTest.aNodeThatWorksOffAnElectionsBacklogDoesNotCallItselfFull`, now on five seeds. All 24 pass.
