# One rule for a client's own writes

The nodes and the Java client each had their own record of a client's Pending writes, and each forgot a lost one too early: on
a question about another write, on any read with `after`, or for a read that nobody waited for. Both now use `wire.OwnWrites`.

**An ID goes only when it is Committed, or a caller has been told of it.** Failing one read for each of 60,000 lost writes would
be useless. A term loses a suffix of its log, so the notice names the client's *first* lost write of a term and speaks for
the later ones. A read that fails for the ID in its `after` speaks for that one ID, and clears a term only if that was its one loss. A status
reply [clears nothing](bugs/status-reply-takes-the-notice.md).

**A node checks the reply, and does not rewrite the request.** It used to add an `after`. There is room for only one, which is
why a caller's own `after` switched the rule off. No waiting is needed: a node says Pending only once it shows the write, so a later
read there can lack it only through a rollback.

**Who is "the client"?**

| Caller | Remembered by |
| --- | --- |
| The Java client | Itself, across nodes. Its writes carry `untracked`, so the node keeps no record and it is not told twice |
| A session | Its connection |
| HTTPS and unary gRPC | The connection. As a pool reads on any of its connections, also the certificate at its address, and the identity, both [on the node's disk](bugs/restart-forgets-a-notice.md) |

The identity's notice goes to its first current read without `after`, which may be another program's. The connection
that wrote is told as well. Reads with `after` are spared the identity's notice: the manual has always told pools to pass it,
and such a program may take any `ROLLED_BACK` to be about the ID that it named. The lab's own probe did.

**A token tells programs apart.** Two programs with one certificate and one address could take each other's notice. With the header
`Tidemark-Client`, a request's reads get and settle only that token's notices, and not even the connection's, which a proxy may share.
It is a header so that one rule in the gate serves HTTPS and unary gRPC, and a client sets it once.

- Its writes are also owed to reads with no token. Otherwise a program that sent the token only with its writes would miss a loss in silence.
- A token is one more source in `pending-N`, with no new kind of line.
- Tokens share the bound of 256 sources. The open writes of one that is crowded out go to a notice that all tokens share. Keeping every
  token until it is told was rejected: programs that crash under random tokens would fill the table for good.
- Requiring a token for `wait=pending` was rejected, as it would stop every program of 0.2.0 that uses it.

**A look-up counts.** A client that has been told "your payment is Committed" must find it in its next read, whichever call told
it. A node's look-up is linearizable, so its later reads have the write. The Java client, which may read elsewhere, notes the ID.

Not chosen: telling every connection of the identity, which fails as many reads as a pool has connections.

## Since 0.4.0: no Pending without a token, and no notice without an answer

The rules above left [three ways to miss a notice](bugs/notice-goes-astray.md), and these replace them for HTTPS and unary gRPC. The options were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A caller has no token | Its write is answered once it is final, so nothing is owed | Refusing it, which stops working programs. Trusting its connection, which a proxy shares |
| The table of tokens is full | The same. Only tokens with open writes take room | A shared notice, which one token takes from the others |
| The reply with the notice is lost | The notice stays until `Tidemark-Noticed` names it | Counting a next request on the same connection as the answer. A retry and a deliberate second read are the same bytes, and a proxy keeps its connection when the caller's breaks |

An acknowledgement counts only for an ID that is already lost, so a program can send its last one for ever. Tokens that never come back keep their room, which costs others time and no answer.
A session without a token first kept the old rule, and so [lost its notice at a reconnect](bugs/reconnect-loses-a-sessions-notice.md). It now follows the same one.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [api.md](../docs/api.md), "Reads":

- A node cannot tell callers without a token apart, so it answers their writes only once those are final. The exception is a gRPC write that sets `untracked`, whose caller follows it by itself. A Pending answer waits until the node has noted the ID on its own disk.

From [client.md](../docs/client.md), "Reading":

- The Java client's `ROLLED_BACK` is never lost: if the read that would get it is interrupted or cancelled, or its future times out, the next read gets it.
