# A row that a procedure could not decode was the caller's `BAD_REQUEST`

Kind: promise. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** A later version of an application had stored the row. Nothing was logged.

**Cause.** The decoder of arguments also read rows, and threw the same error.

**Fix.** 0.2.0 had mended it: the answer is `PROCEDURE_FAILED`.

**Test.** `RefusalsTest.aRowThatCannotBeDecodedIsNotTheCallersFault`. I did not see it fail.

**Cost.** None beyond that of 0.2.0.
