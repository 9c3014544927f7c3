# How a node admits memory

## The problem

Independent testers (models) stopped all payments on a healthy node of 0.5.0 in five ways, with legal requests only:
[wide transactions and gets](bugs/wide-requests-fill-the-heap.md), [lists of calls](bugs/lists-wait-for-themselves.md), and
[readers that stop](bugs/stopped-readers-shut-others-out.md). They shared one mistake. A request was charged late, by its bytes on the wire,
to a counter that never refused. Whoever was then past the share was paused, also in the work that would have freed it.

## The rule

A request reserves its worst case once, before it is parsed, and then never waits for memory. Only its own connection's untaken replies may pause it.

| Memory | Charged | If there is no room |
| --- | --- | --- |
| A body on its way | As it arrives, outside the heap, to a budget of its own | It is refused, and the rest is dropped |
| The request as objects | Before the parse. `BodyWeight` counts a JSON body's commas, and `WireElements` walks a protobuf message | It is refused whole |
| A read's reply | When it is made, [however small](bugs/small-replies-pass-the-share.md). Only as many are being made as there are threads | The read is refused |
| A page of a stream | Likewise. The page is cut to a quarter of the room | The stream ends, if one transaction is too large |
| A list's reply | With the list, at 256 bytes a call. Larger results are charged as they come | The list is refused; a large result is left for a resend |
| A write's result | When it is made | Later writes of that connection pause |

`UntakenReplies` counts each connection's replies and ends a stall, for every transport. `FairBudget` keeps an eighth on top for identities that hold little.
A request under 4 KiB, and a session's message under 32 KiB, is parsed at once as before. So the main job gains only one sum for each write.

These went: the session's own timer, the second charge of a list, and the test of the identity's debt in writes, reads and uploads. Commit e416c52b has them.

## Adding up

`HeapBudgets` adds the budgets of clients, the leader's counters, the feeds' tail and the log's cache, with a tenth of the heap for the smaller ones.
The window and then the archive's rounds get what is left, up to what they had. `HeapBudgetsTest` checks the sum for every heap from 256 MiB to 16 GiB.

Adding up showed that the window could take twice its limit, as drained generations came on top of it. They now give way to the others. And just above 1,536 MiB, where the window
grows from a fifth to a third, the sum passed the heap. On 3 GiB no size has changed. The sum leaves out what running procedures allocate, which `HeapShare` watches,
and leaves the collector nothing if all budgets are full at once.

## Options

| Option | Why not |
| --- | --- |
| Charge by elements, but after the parse | It bounds what is held. But each refusal of 50,000 adds would still cost an event loop the parse, and 20 MB of garbage |
| Count JSON elements exactly, by brackets and strings | It reads a byte at a time, on the loop, for every refusal. Commas are counted eight bytes at a time. They give an add 1.5 times its charge, and a list gives its surplus back once its calls are counted |
| Reserve each read's largest reply | A get of one key would reserve 1 MiB, so a bank could have about 30 reads under way and not thousands |
| Reserve 64 KiB of result for each write | The same for payments: 2,000 under way for a bank |
| Halving alone, for newcomers | Thirty identities halve 256 MiB to nothing. The old rule had this hole, though the manual promised otherwise |
| Bodies and replies in one budget | Readers that stop would then refuse every large upload |
| Judge a stall by whole messages, as sessions did | Over HTTPS a reply is one write, and a slow link would lose every large page. The socket's bytes tell slow from stopped |
| End only the stalled stream | It needs a way for each transport, and HTTP/1.1 has none. The manual says that the connection ends |

Only the chosen design was built; the reasons above are worked out, not measured.

## What it gave

One node on six cores of a busy machine. Another bank pays every 100 ms, and the figure is its longest wait.

| Load | 0.5.0 | Now |
| --- | --- | --- |
| 60 banks with six transactions of 50,000 adds each, 3 GiB of heap | 61 s | 1.1 s |
| As many bytes in 1,750 keys | 3.6 s | 1.6 s |
| 60 banks with 16 gets of 10,000 keys each | 30 s | 1.8 s, while the node was cold; then 0.5 s |
| 180 banks that stop reading their events | To the end of the run | 0.1 s |
| 180 banks with the largest transactions, batches, lists, gets, scans and feeds, over HTTPS, unary calls and sessions, with quick, slow and stopped readers, on 512 MiB | Not run | 0.2 to 1.4 s |

With 512 MiB, stopped sessions and a flood of 3 MB transactions together left at most 343 MiB alive after a full collection.

Three cold nodes on two cores each, of the same busy machine, made the other bank wait 4.5 and 6.5 s under the first load, and changed their leader. It was over 60 s before.
Little was alive then, but each such transaction makes about 110 MB of garbage, and the compiler, the collector and the sequencer share the two cores.

Later runs shared their cores with about thirty other busy threads, and were worse: 2.0 and 4.8 s for the first load on one node, 7.3 s on three, and 4.0 s for gets of a few long keys.
Sixty Java clients with the widest and the largest transactions gave 2.1 and 2.5 s on 1,365 MiB. So the aim of 2 s has yet to be shown on a quiet machine.

A Java client that left a feed unpolled for 45 s went on writing, with a longest write of 73 ms, and then got every change. A reader of 80 KB/s kept its connection.

## What it cost

- One bank has about 10 lists of 10,000 calls under way on 3 GiB, not 12, and about three of the widest transactions, not over a hundred.
- Under 1 GiB of heap, the budgets for reads and replies shrink with the heap. Before, they allowed more than the heap could hold.
- While stopped readers hold the budget, others' replies of over about 128 KiB, and their lists of over about 500 calls, are refused for up to 30 s.
- A Java client that does not poll a feed with a backlog for 30 s loses its connection, and makes a new one.

## Wrong guesses

- The first version charged a list's reply only when it was made. With 180 banks that never read, 305 MiB stood in a budget of 128.
- A refusal thrown from a stream's `peekData` was thought to reach the client as a gRPC status. It came as HTTP 500 or a reset, in 0.5.0 too. The session now ends itself.
- Pausing a feed until a whole page has room would have stopped a newcomer's small pages. Letting anyone who holds nothing make a whole page was the old bug.
