# Half-sent bodies and unread pipelines filled a node's heap

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** A member half sent 2,700 puts of 1 MiB, or pipelined 570,000 reads and took no reply. The node ran out of memory.

**Cause.** A body was charged only once it was whole, and a pipeline was read without limit.

**Fix.** 0.2.0 had mended both. Bytes are charged to their identity as they arrive, and a connection has 64 pipelined requests at most. Both original cases pass on a real node.

**Test.** `RudeClientsIT.halfSentBodiesAreChargedAndRefusedPastTheShare` and `aPipelineIsReadOnlyAsFastAsItsRepliesAreTaken`. I did not see them fail, as the faulty code is gone.

**Cost.** None beyond that of 0.2.0.
