# An import still opened subtotals, and debits that were marked in the details

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), who tried to break f6607fc9.

**How it showed.** The rows 500, subtotal 500, 100, 200, subtotal 300 and total 800 opened 2,400 EUR. And `DR 75.00`, `75.00-` or `(75.00)` in `details` opened in credit, although `75.00 DR` stopped the import.

**Cause.** The import guessed from a sheet's looks whether it had been read rightly.

**Fix.** Every import needs [a control total](../import-doubts.md) for each currency, and the guesses are gone.

**Test.** `ImportCommandTest.aRowOfTotalsStopsTheImportWhateverItIsCalled` and `aDebitThatIsMarkedInTheDetailsIsNotOpenedAsACredit`.

**Cost.** A script that imports without `--total` stops.
