# A body with `Transfer-Encoding: gzip, chunked` was stored compressed

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** The write was Committed, and the value was the compressed bytes.

**Cause.** The server undoes only the chunking, and only `Content-Encoding` was refused.

**Fix.** Any transfer coding but `chunked` is `BAD_REQUEST`. A first try looked for the header beside the others, where the server has already dropped it.

**Test.** `RudeClientsIT.aBodyWithATransferCodingIsRefusedAndAChunkedOneIsStored`.

**Cost.** None.
