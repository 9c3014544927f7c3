# The HTTPS feed refused `appends_only`

Kind: promise. State: fixed.

**Found by** a model testing 0.2.0, as a lead.

**How it showed.** The manual says that a feed needs this option for rows that were archived without their log. Over HTTPS it was an unknown parameter.

**Cause.** Only gRPC had the field.

**Fix.** The route takes it.

**Test.** `HttpRoutesTest.aFeedCanAskForAppendsOnly`, seen to fail without the fix.

**Cost.** None.
