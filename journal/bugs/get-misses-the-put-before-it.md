# `get --node N` could miss what `put --node N` had just confirmed

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** On a follower that lagged, `put` printed Committed and `get` the old value. At 9bd4e92 that case passes, as a
follower that is far behind takes no writes. One that lags by less than a second still could, by reading.

**Cause.** The Java client lets a follower confirm a write before it has applied it, and makes up for that with `after`. That
memory ends with the process.

**Fix.** `ClientBuilder.confirmOnceReadable` keeps the node from replying early, and the command line always sets it.

**Test.** `WritesTest.aClientCanHaveItsWritesConfirmedOnlyOnceOthersCanReadThem`, which fails without the setting.

**Cost.** A command's write waits for its follower to apply the commit. One more setting.
