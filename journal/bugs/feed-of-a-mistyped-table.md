# A feed of a mistyped table was empty, and its cursor moved on

Kind: wrong answer. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** `tables=l.payments` gave 200 and nothing.

**Cause.** Any name passed for a plain table that had no rows yet.

**Fix.** 0.2.0 had mended it. An undeclared name under an application's prefix is `NOT_FOUND`. A mistyped plain table still
cannot be told from one that is not written yet.

**Test.** `HttpsIT` asks for that very name. It was not run with the fix removed.

**Cost.** None.
