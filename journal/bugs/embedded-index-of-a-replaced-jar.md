# An embedded store kept an old index after a jar was replaced under its running program

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), with real programs.

**How it showed.** A jar with a changed extractor was moved into place. The old program opened its store once more, and was then restarted. The new program's look-ups missed rows, at every opening.

**Cause.** The store read the jars by their paths, while Java ran the classes of the former file. So the old code recorded its index as that of the new jar.

**Fix.** A jar counts as new code at each opening if it has changed since the program started, or if a link or folder on its way may have been put in place since. That goes by the time of the inode's last change, which neither a move nor a copy can keep.

**Not taken.** Reading the jars once for each process. The first opening may already come after the change.

**Test.** `ClassPathTest.whatIsPutInPlaceWhileTheProgramRunsIsNotTakenForItsCode`.

**Cost.** An opening also checks the indexes if a folder above a jar, and the one above that, have both had files added since the start. The rule trusts that the clock has not been set back to before the start.
