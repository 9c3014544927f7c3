# A bare value of 16 KiB or more never arrived over HTTP/1.1

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** With `Accept: application/octet-stream`, the node sent 200 and no body, and closed the connection. JSON and HTTP/2 worked.

**Cause.** The value was handed on as a read-only buffer, to save a copy. The HTTP/1.1 encoder cuts a body that exceeds one TLS record, and fails on such a buffer.

**Fix.** The value is copied.

**Test.** `RudeClientsIT.aLargeBareValueComesWholeOverHttp1`.
