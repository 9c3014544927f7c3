# A copy of the state made no progress on a link that kept resetting

Kind: availability. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** Each attempt kept only whole files. A link that reset before a whole file had arrived carried the start of the same file for ever.

**Cause.** There were three. Each attempt made a new `Incoming`, which deleted the partial file. Only a whole file counted as progress, so after ten resets the node began again at another source. And 24 chunks were asked for at once, whose replies overtake each other, while they are stored in order.

**Fix.** An attempt at the same checkpoint goes on with the same `Incoming`, and so with the file's running checksum. That holds too for the pass that checks a checkpoint before room is made for it. Each chunk counts as progress. An attempt begins with one chunk in flight, and reaches 24 after five round trips. No message has changed, since chunks were always asked for by their offset, so it works with sources and receivers of 0.4.0.

Keeping the partial file across a restart was left out. The checksum would have to be taken again from the disk, and a mismatch could then be this node's fault or the source's. A restart costs one file.

**Test.** `TransfersTest.aCopyEndsOnALinkThatResetsAfterEveryChunk`, and `IncomingTest.aFilesChecksumCoversTheChunksThatCameBeforeAnInterruption`.

**Cost.** A link must last for one chunk of 1 MiB.
