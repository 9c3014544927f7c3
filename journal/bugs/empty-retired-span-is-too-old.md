# A scan of one owner's retired rows was `TOO_OLD` if its span was empty

Kind: promise. State: fixed.

**Found by** an independent tester (a model), once and without a cause. I reproduced it on a real node.

**How it showed.** A scan from the key of transaction 1.9 with `appended_through=1.7` got `TOO_OLD`, once both were retired. The message advised a scan of one owner from an ID, which it was. A reader that had got past its span's end would have taken rows for gone.

**Cause.** With nothing to read from the archive, the scan fell through to the node's own rows, whose check saw a retired start.

**Fix.** Such a scan gives an empty last page, as one between two equal IDs did already.

**Test.** `RecordScansTest.anOwnersSpanThatEndsBeforeItsFirstIdIsEmptyThoughBothAreRetired`, seen to fail without the fix.

**Cost.** None.
