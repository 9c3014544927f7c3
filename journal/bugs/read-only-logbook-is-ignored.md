# A logbook that could not be written was not read either

Kind: loss. State: fixed.

**Found by** a model that read the logbook's code. Nobody saw it on a real node, as the tests run as root.

**How it showed.** On a file system that came back read-only, the logbook would count as blank, and an old data folder would pass with a warning.

**Cause.** Every file was opened for writing too.

**Fix.** Small files are opened only to read them. The same model's other lead, that an empty `TIDEMARK_LOGBOOKS` meant the working folder, was mended in 32c68ac.

**Test.** `LogbookTest.aLogbookThatCannotBeWrittenStillShowsThatALogIsOld`.

**Cost.** None.
