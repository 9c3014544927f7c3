# An import opened balances that it had never checked

Kind: wrong answer, and money made. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** The file was replaced while the command ran. It exited with 0 and printed the checked total of 1,000.00, and the accounts had 90,000.00.

**The cause.** The command opened the file by its name for each of three passes, and only the first summed it.

**The fix.** `AccountSheet` copies the file once, and every pass reads the copy. A copy that was taken during a save fails its control totals. Comparing a hash after the last pass would have found the change only once the accounts were open.

**The test.** `AccountSheetTest.everyPassReadsTheSameRowsThoughTheFileIsSavedAgain`.

**What it cost.** A file of over 16 MiB needs its size in the temporary folder.
