# Two kills during its opening left an embedded store unable to open

Kind: lost data. State: fixed.

**Found by** an independent tester (a model), with a real program.

**How it showed.** The program was killed while it opened its store, and again while the next opening took that one back. Every later opening said "holds no state". The files were whole, in `db/opening-N`.

**Cause.** Taking an opening back first deletes the files and then links them in again. That is safe only if the next start finishes it before anything reads the folder. But the embedded store compared the state with its last commit first.

**The same mistake elsewhere.** A node, too, checked for `CURRENT` first, and going back to a checked list deletes that file for a moment. One kill there made a sound state pass for damaged. The tester found this by reading.

**Fix.** `StateFolder.prepare` takes the unfinished opening back before either check. The embedded store now locks its folder before that, so that a second program cannot undo the first one's opening.

**Test.** `StoreFolderTest.aFileThatOnlyAnUnfinishedOpeningHasIsPutBack`. A real program was later killed at 61 steps of an opening that goes back to a checked list, among them the moment at which `CURRENT` is gone. The next opening had every commit each time.

**Cost.** None.
