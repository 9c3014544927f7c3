# Two request IDs that differed in half of a surrogate pair became one

Kind: wrong answer. State: fixed.

**How it showed.** The second write was dropped as a duplicate of the first. Such text arises when a program cuts a string to a length.

**Cause.** Java encodes a lone surrogate as `?`, and `Bytes.utf8` took that. Keys had the same fault. JSON strings and `Tuple` each had a check of their own.

**Fix.** `Bytes.utf8` refuses such text, which covers the Java client, procedures and the embedded store. The other checks now share its code, and the body of `POST /v1/commit` has it too. Headers and the command's arguments already had to be UTF-8.

**Rejected.** Refusing IDs that are given as bytes and are not UTF-8, over gRPC or in the embedded store. Nothing converts those, so no two become one, and a bank that sends a UUID's 16 bytes could no longer pay.

**Test.** `WritesTest.halfOfASurrogatePairIsRefusedInAnIdOrAKey`, seen to fail without the fix.

**Cost.** One pass over each string that becomes bytes. It was not timed.
