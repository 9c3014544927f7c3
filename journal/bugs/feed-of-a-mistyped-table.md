# A feed of a mistyped table was empty, and its cursor moved on

Kind: wrong answer. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** `tables=l.payments` gave 200 and nothing.

**Cause.** Any name passed for a plain table that had no rows yet.

**Fix.** 0.2.0 had mended it. An undeclared name under an application's prefix is `NOT_FOUND`. A mistyped plain table still
cannot be told from one that is not written yet.

**A failed try.** Commit a0e2b793 refused the feed of every plain table without rows. That also refused a reader who starts before the first write, and `HttpsIT` failed. It would likewise stop one who resumes on a queue that is empty.
No rule can serve both, since a name is mistyped only if nobody ever writes it, which lies in the future. The empty feed is true meanwhile: it skips no row of the table that it names.

**Test.** `HttpsIT` asks for that very name. It was not run with the fix removed.

**Cost.** None.
