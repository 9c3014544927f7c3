# A payment after a close in one transaction was in two cycles

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** A procedure closed Monday and then netted 700. Monday's statement had the netting, Tuesday's gain had it, and `ledger audit --full` said that the cycles matched.

**Cause.** A close takes the positions at its point of the run, but a statement ends at the transaction's ID. The audit compared no cycle with its entries.

**Fix.** A transfer, capture or netting is refused if its transaction has closed a cycle. That is one look-up among the transaction's own writes, and no read. The full audit compares each cycle's gains with its entries, so it reports a cycle that an earlier release split.

Taking the positions in `atEnd` was considered first. A caller's own last step can still follow that one, and a procedure that nets after its close hardly means the closed cycle.

**Test.** `ClosingCyclesTest.aTransactionMayPayBeforeItsCloseButNotAfterIt`, and `BooksTest.aGainThatWasPutIntoAnotherCycleThanItsPaymentIsFound`.
