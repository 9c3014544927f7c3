# A receipt's pages skipped rows when a grant ended between them

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A bank fetched a batch's receipt page by page, and another withdrew its grant meanwhile. The receipt verified, with 100 of the bank's own 300 payments.

**Cause.** `from` counted the rows that the caller could read at that moment.

**Fix.** It counts all of the transaction's rows, up to the last one shown, whose key has that number anyway. It starts at a million, so that in an upgrade a node of either release refuses the other's place. A first version started at a billion, which HTTPS refused as too large; `ReceiptsIT` now asks for a second page there too.

**Test.** `ReceiptPageTest.aGrantThatEndsOrBeginsBetweenTwoPagesSkipsAndRepeatsNoOwnRow`.

**Cost.** A receipt whose pages come from nodes of both releases must be fetched again.
