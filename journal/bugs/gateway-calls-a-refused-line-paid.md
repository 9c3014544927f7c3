# The example gateway called a refused line paid, and stopped at an ID with dots

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A line had an earlier line's ID and amount, another payee, and over 4 MiB. The gateway printed "paid" for both and exited with 0. And a refused line with the ID `inv/../2` ended every run, so that no later line was paid.

**Cause.** After a refusal the gateway cancels the ID, and took the reply for this line's outcome. A cancel compares no arguments, so that was the earlier line's. It also put the ID into the path as text, where a node refuses `..`.

**Fix.** A payment that a cancel finds counts as this line's only if the statement shows the same payee, amount and currency. The ID goes in Base64, and one that cannot be cancelled is reported at the end. A reply that is not JSON, such as a proxy's, now counts as an unknown outcome.

**Test.** `test_a_refused_line_is_paid_only_if_its_id_made_that_very_payment`, in `examples/gateway`.

**Cost.** Such a line is printed after the others.
