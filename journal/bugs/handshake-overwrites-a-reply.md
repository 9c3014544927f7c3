# Behind a proxy, a new connection's handshake made the Java client read a reply twice

Kind: wrong answer. State: fixed.

**Found by** a review of [the client's own TLS and HTTP/2](../client-threads.md). No release had it.

**Cause.** All sockets of a thread share their buffers, and a client may dial one node while it handles another's reply. A proxy's tunnel is opened on another thread.
If the tunnel was ready before the dialling call returned, the handshake began inside that call, and reset the buffers that were still being read.
The first connection then read its frames again, and after them whatever an earlier read had left there, which could be another connection's.

**How it showed.** A channel opened a connection through a loopback proxy at each reply, with the whole process on one core. It got the 47th reply twice.
With the fix, 4,000 replies came once each. A wrong result of a `TidemarkClient` call was not looked for.

**Fix.** A handshake goes on in a task of its own, so no read begins inside another.

**Test.** `TlsSocketTest.aHandshakeThatAListenerBeginsLeavesTheBytesThatItIsReadingAlone`.
