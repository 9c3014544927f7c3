# No test compared the request IDs' shortcuts on and off

Kind: test. State: fixed.

**Found by** a model reviewing the tests of 0.1.0.

**How it showed.** It never did. A shortcut that wrongly proves an ID absent would pay twice.

**Cause.** `MetamorphicTest` switches each shortcut off in turn, but wrote only tables' rows.

**Fix.** Each of its transactions now also stores a dated ID, an undated one and one of 0.1.0, out of order. After every step, through rollbacks, flushes and restarts, all of them are
looked up in the tuned store and in the plain one. Its seeds, steps and other writes are as they were. It found no fault.

**Test.** With the stored latest dates halved at a start, as a planted fault, 5 of its 8 runs fail.

**Cost.** None to the product.
