# No leader was elected while nothing read the nodes' standard error

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** The log's pipe was full, the leader died, and no other took over.

**Cause.** The core thread wrote to the log itself.

**Fix.** 0.2.0 had mended it. `QueuedOutput` takes the lines, drops what does not fit, and later says so. The original case passes on three real nodes.

**Test.** `QueuedOutputTest`. I did not see it fail, as the faulty code is gone.

**Cost.** Lines are lost while the log's reader hangs.
