# The changelog said to check an old import with a dry run, which never asks the ledger

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Release 0.3.0 had opened `001,250` as 1.25. The advised check exited with 0.

**Cause.** A dry run reads only the file, as the manual says. The advice was wrong.

**Fix.** The changelog now says to run the import itself again. It compares each account with the ledger before it opens any.

**Test.** `CommandsIT.accountsAreImportedOnceAndTheBooksBalanceAfterAPayment` already shows that comparison.

**Cost.** None.
