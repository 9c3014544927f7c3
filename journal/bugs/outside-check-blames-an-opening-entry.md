# The outside check blamed a correct statement on any ledger that had closed a cycle before

Kind: test. State: fixed.

**Found by** the full check at f571b86, on a machine at a load average of 150 to 250.

**How it showed.** `OutsideCheckIT` reported "cycles: the replay gives another answer". Its first round had been too slow to exercise every promise, so a second ran on the same cluster.

**Cause.** The checker was wrong. An opening balance is a statement's entry, except in a ledger's first cycle, as the manual says. The replay took each run's first cycle for the ledger's.
A quiet machine needs one round, and the fault stayed hidden.

**Fix.** The replay learns from `previous_txid` whether a cycle came before, and requires the one form that is then right. At its end each run now asks for every cycle and its statement.
`OutsideCheckIT` keeps its record under `target/evidence`; this one was deleted with the test's folder.

**Tests.** `test_a_later_cycle_lists_an_opening_balance_as_an_entry` and `test_the_first_cycle_lists_an_opening_balance_as_an_entry`.
Of two runs on one real cluster, the old checker blamed 8 answers in the second, and the new one none.

**Cost.** None to the product.

**Failed try.** The first two runs passed without showing anything, since neither happened to ask for its first cycle. Hence the questions at the end.
