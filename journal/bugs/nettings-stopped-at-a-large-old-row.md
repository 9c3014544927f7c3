# `ledger.nettings` stopped at a large netting of 0.1.0

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** At a netting of 0.1.0 with 2,000 legs in one bank, the query gave `TOO_LARGE` and no cursor, so paging never reached later nettings.

**Cause.** 0.1.0 kept all of a bank's legs in one row, and the listing could not split a row.

**Fix.** A row that fits no result is listed in shares of 64 legs, as new nettings are stored. A new form of cursor points within it. Pages that were served before are unchanged.

**Test.** `ListingTest.aNettingThatTheFirstReleaseKeptInOneRowDoesNotBlockThePayeesListing`, seen to fail.

**Cost.** Each page of `nettings` decodes its first row once more.
