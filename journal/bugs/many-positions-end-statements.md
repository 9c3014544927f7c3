# Beyond 50,000 positions nobody got a statement

Kind: lasting refusal. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** With 510 banks in 100 currencies each, every statement, search by reference and export of a cycle got `TOO_LARGE`. The limit for a close is ten times that.

**The cause.** Those queries list the banks from the table of funded positions. The list read pages of 100 rows, and skipped only the rest of a page's last bank. So it read up to 100 keys for a bank, and a run may read 50,000.

**The fix.** A page has twice as many rows as the page before had new banks. That reads at most two keys for a bank, and still takes whole pages where banks have one currency.

**The test.** `LedgerOnTheStoreTest.moreFundedPositionsThanATransactionMayReadLeaveTheBanksListed`.
