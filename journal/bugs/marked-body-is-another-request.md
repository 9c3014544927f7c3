# A call with a byte order mark and quoted numbers was refused after a fix

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), who tried to break a380bae7.

**How it showed.** With `numbers=strings` and a request ID, such a call got 400, and the resend of one from 0.3.0 was called another request.

**Cause.** That commit marks the arguments with leading white space, which came before the byte order mark.

**Fix.** Such arguments are not marked. Their resend after a deployment that changes the argument's types is still called another request.

**Test.** `MarkedArgumentsTest`.

**Cost.** None.
