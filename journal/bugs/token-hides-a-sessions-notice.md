# A program that mixed a session and unary calls missed its undone write

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** With a token on every call, a write on the session and a unary read gave the old value, and so did the reverse.

**Cause.** A session dropped its token, and a token's calls left the connection's writes out.

**Fix.** A session with a token is treated like that token's other calls: its Pending replies wait for the disk, and its notices outlast the
connection. A session without one shares notices with the tokens on its connection.

**Test.** `CutOffIT.aProgramThatMixesASessionAndUnaryCallsIsTold`.

**Cost.** A Pending reply on a session with a token waits for one sync. The Java client sends no token.
