# An index read at a version when its table was plain gave no rows

Kind: wrong answer. State: fixed.

**Found by** a model testing the fixes of the read path, on real nodes with no fault.

**How it showed.** A plain table had a row, was emptied, and was then declared with an index. At the row's version a get gave the row, and the index read succeeded with none. Any other index that did not exist then gives `NOT_FOUND`.

**Cause.** A table with no declaration was taken for a built-in one, whose indexes are always there.

**Fix.** `DeployedCatalogs` gives a declared table no indexes at a version before its first declaration.

**Test.** `UpgradesTest.aTableHadNoIndexWhileItWasPlain`, seen to fail without the fix.

**Cost.** None.
