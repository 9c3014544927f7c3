# Rights, feeds and rude clients

**Decided:** rights are read at a version no older than the data; a feed sends a page or an error every few seconds; a body is charged as it arrives.
**Still holds:** yes.
**Superseded by:** nothing.

## Rights lagged the data

A follower shows committed data at the watermark, but read grants and revocations from the store's
own committed snapshot, which waits for the local disk. With its syncs stalled, it showed a payment to
a member whose grant had been withdrawn 10 s earlier. Revocations were also a set that was refreshed
four times a second, so a restarted node served a revoked identity for a moment.

| Option for revocations | Why or why not |
| --- | --- |
| Refresh the set more often | Narrows the hole, and leaves it |
| Scan the table at each new version | Exact, but a thousand scans a second, each as long as the list |
| **Look the caller up in the snapshot that is about to be shown** | Exact, and two point reads. They are skipped when the set is as new as the snapshot, or when this certificate was cleared at this version |

A current read can show writes beyond the watermark, so a rule that looked at the state is asked
again at the read's own version. If only that says no, the answer is `UNAVAILABLE` and not
`FORBIDDEN`, since the withdrawal may yet be undone.

## A mistyped table

`tables=l.payments` gave an empty feed whose cursor moved on. Refusing every table without rows was
the first plan. It would have broken two honest uses: following a plain table before its first write,
as our own outside check does, and resuming on a queue that happens to be empty. The store keeps no
list of plain tables. So only a name under an application's prefix is refused, and a mistyped plain
table still gives an empty feed.

## Feeds

Each idle feed polled the log every 20 ms, and 2,000 of them took 1.3 cores. The first cure woke them all
whenever the watermark moved. That missed the case: the measurement had five writes a second to another
table, and each would have cost 2,000 reads of the log and 2,000 empty pages. One timer now reads each
new entry for all, and wakes only the feeds of its tables. It also wakes all every 2 s, to send an empty page or to find that the node has
no lease or no disk. A wait in the core's `Watches` would have done too, but would have put a step for
each feed on the core thread at each commit.

The Java client used to reopen a feed that had not advanced for 3 s, so a page that took longer than
that to arrive never did. It now counts bytes, not pages.

With five writes a second to another table, a node now uses 0.13 cores without feeds and 0.19 with
2,000. That is one run on a shared machine.

## Large values over HTTPS

A get of one key can now return the bare value. For a get of 50 values of 16 KB, the event loop spends
16 to 22 µs a value and the kernel 7, which is about 22,000 values a second to one `curl`. The profile
showed the pool clearing fresh memory for each large reply. Writing the reply in pieces of 32 KiB
measured 22 to 25 µs on the same busy machine, so it was not kept. Scans are dearer for another reason:
the engine reads a slice of 8 MiB for a page of 2 MiB.

That profile also found a mistake of this page's own making. Once the gate collected the body,
`aggregate()` ran on Armeria's common threads and not on the connection's loop. No test noticed, so a
single request now checks its thread.

## Bodies, pipelines and connections

The gate did count bodies, with Armeria's `peekData`. But `aggregate()` collects the whole stream
first and runs such hooks afterwards, and for a unary gRPC call Armeria collects the body before any
decorator runs. So the count came only once a body was whole, and no test had left one unfinished. The
gate now subscribes itself.

- A refusal holds memory too until it is taken, so refused calls count as open calls.
- Closing an HTTP/1.1 connection with too many pipelined requests would have been simpler than pausing
  it, but would punish a client that does read.
- Armeria has its own `HttpServerCodec`. The first version looked for Netty's, and installed nothing.
- The limit of 400 resets a minute guards against strangers. Ours have certificates, and a cancelled
  call's work stays charged to its identity, so it is off.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [security.md](../docs/security.md), "Rotating and revoking":

- `MembersApartIT` sends every request with no certificate, a foreign one, a revoked one, a node's and another member's.

From [security.md](../docs/security.md), "What you must protect":

- A stranger who shares a bank's address, as behind a proxy, holds up that bank's new connections only by flooding it.

From [api.md](../docs/api.md), "Writes":

- A request that changes anything is `BAD_REQUEST` if it has `If-Match` or another `If-` header, `Content-Range`, a `Content-Encoding`, a `Transfer-Encoding` other than `chunked`, or a header that overrides its method.
- Over HTTP/1.1 a request ID cannot have a `?`, since generated clients and the JDK's send that for any letter that is not ASCII.

From [architecture.md](../docs/internals/architecture.md), "The path of a read":

| | Thread | Class | What happens |
| --- | --- | --- | --- |
| 1 | `front` | `Operations`, `Reads`, `ReadVersions` | A revoked or expired certificate is refused. The request's view chooses a version. The read waits, without a thread, until this node has any ID that it names. A linearizable read first asks the leader for its watermark |
| 2 | `front` | `MemoryReads` | A small get of the caller's own keys is read on the spot, if the window, a write buffer or the hot cache has every row and no revocation or change of tables is new. It goes on at step 4 |
| 3 | `reader` or `auditor` | `ReadRights` | Any other read waits for its identity's turn and opens a snapshot. The application's rules decide by the state at the watermark, and also by the data's version if that is newer |
| 4 | The same | `PendingWrites` | A current read fails if it could lack a write that this node answered as Pending to the same caller |
| 5 | The same | `ReadVersions` | After the rows are read, the latest replica status must still allow their version to be shown |
| 6 | `front` | `Outbox` | The reply leaves |
