# The gateway's room

**Decided:** a request reserves all that it can become before it is parsed, with a small reply. A larger reply takes room as it arrives, or is dropped at once. Nothing waits for memory, and nothing overdraws it.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

[Untaken replies](bugs/untaken-replies-fill-the-gateway.md) ran the gateway out of memory. A reply's size is not known when its request is admitted: a get of one key brings 40 bytes or 1 MiB.

## Options

Only the last was built. The numbers are counted, for 256 MiB, and for a reply at twice its size, since Base64 and quoted numbers lengthen it.

| Option | In flight at once | Verdict |
| --- | --- | --- |
| Reserve the largest reply | 42 scans, 128 gets of one key, 1,700 single calls, or 30 lists | Refuses ordinary programs, and lists of 100 calls would reach 3,000 of the promised 100,000 |
| The same, and queue the rest | No limit | Reads that wait for a far leader would be capped at about 700 a second |
| Stop reading from the nodes | No limit | Payments share that session, and would wait for the slowest program |
| **Reserve a small reply, and drop a large one that has no room** | 10,000 small requests, or 100,000 calls | A read can be asked again, and a list's results could be `UNKNOWN` for lack of room already |

The reply is judged on the client's own thread, before the next message is read. So replies that have no room never pile up.

## Each kind beside the others

Reads and writes may each fill 14 sixteenths, and 15 together. Large replies to reads and streams of events stop at 12, which leaves room for small reads. Only a write's result may use the last sixteenth, since that write has taken effect.

A request keeps its room until the client has finished with it, even if its program has hung up.

Refusals have no room. They pile up only behind replies that are not taken, so the connection that brings their number past 8,192 is ended. That one rule stands for a limit on pipelined requests and one on HTTP/2 streams. The JDK's client fails a request that passes a limit on streams, so there is none.

## Ending untaken replies

A timeout on the socket's writes does not see a reply that waits for HTTP/2's window, or behind a pipelined request. So each request has a timer, which runs whenever it is the program's turn.
It closes the connection, since a reply that the server has begun to send cannot be taken back.

A page of a stream gets ten times as long. A program that books 100 events a second needs over a minute for the largest.

## Not done

The sizes of the objects are estimates with slack, and were not measured. The gateway's heap and its direct memory are each four times the room.
