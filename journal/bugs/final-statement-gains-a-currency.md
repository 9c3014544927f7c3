# A bank's final statement gained balances of 0 in a currency that it opened later

Kind: promise. State: fixed.

**Found by** an independent tester (a model), by reading the code.

**How it showed.** The statement of a closed cycle had only EUR. After the bank opened an account in USD, it also had USD, with an opening and a closing balance of 0.

**Cause.** The balances are counted back from the bank's present currencies. An account that opens empty leaves no record, so nothing tells since when a bank has had a currency.

**Fix.** A bank's statement of a span with an end lists a currency only if the span has a balance or an entry in it. That depends on the span alone.

**Rejected,** without being built, was a row that says when a bank got a currency. Only appended rows can hold their transaction's date, and those retire. The time of the run is up to 2 s off, and more after a clock was set back, so a final statement could still have changed.

**Test.** `StatementsTest.aClosedCyclesStatementLacksACurrencyThatWasOpenedLater` and `aStatementOfATimeLacksACurrencyThatWasOpenedLaterWithMoney`.

**Cost.** Statements that were final under 0.3.0 lose their idle balances of 0, once. A program must take an absent currency for 0.
