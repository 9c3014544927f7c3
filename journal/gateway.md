# Lists of calls, and the gateway

**Decided:** HTTPS takes a list of calls, and a gateway on the bank's own machine wraps the Java client. Both speak through the same classes.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

An independent tester (a model) tried 0.4.0 as the largest bank, which must send 15,000 payments a second. The Python example sent 105. A hand-written client reached 3,100, and had to rebuild failover, resends and heads.

## Options

Only the chosen ones were built.

| For speed | Verdict |
| --- | --- |
| `ledger.batch` | All or none, under one request ID: one bad payment stops a thousand |
| A gRPC session in each language | Needs libraries, and credit, failover and heads again each time |
| **A list in one request** | Any HTTP client can send it. Each call goes to the same handler as a session's |

| To cut the list | Verdict |
| --- | --- |
| Jackson, strictly | One call's repeated field, or the `NaN` that Python writes, refuses all 10,000 |
| Jackson, leniently | Still stops at bad syntax, and its stack of brackets needs a limit that refuses all too |
| **By brackets and quotes alone** | 130 lines. The arguments' bytes reach the store untouched, so a call is the same request alone and in a list |

| For the gateway's JSON | Verdict |
| --- | --- |
| Map the client's typed results back to JSON | A second copy of every route and reply, which would drift |
| Proxy HTTPS to a node | Failover and heads would be written again |
| **Share `JsonRequest`, and give the client a `Relay` that takes the protocol's messages** | `GatewayIT` compares the two servers' replies byte for byte |

Heads go to disk before a commit is reported, in one write for all the replies that wait. A timer alone would have left a killed gateway without the last second, which is when a cluster that was set back would go unnoticed.

The token outlasts the gateway, so that a program rides through a restart. The price is that whoever takes the port meanwhile learns it. A Unix socket would end that, but Python's `http.client` and Node's `fetch` cannot use one without more code.

## Measured

`examples/gateway/measure.py --payments 300000` at a23c96b4, on a quiet 32-core AMD EPYC, with the demo's seven nodes and emulated regions, Python 3.11 and Node.js 20. The rows ran in this order on one cluster, so later ones met warmer code. Each was then checked to have paid exactly once.

| One process | Payments a second |
| --- | --- |
| Python through the gateway, all processes cold | 30,660 |
| Python through the gateway | 42,351 |
| Node.js through the gateway | 64,403 |
| Python straight to a node | 46,949 |
| Python through the gateway, while the leader and then the gateway are killed | 24,797 |

**This is one run.** Two more were cut off at 100 s, by a limit that I had set too low, and their figures were lost. Both examples followed their events at 69,000 to 80,000 a second.

The target was 15,000, and the hope 50,000, which Python misses. Against a stub that answers in 60 ms, `pay.py` takes 11 µs a call and reaches 76,000. So the interpreter is not the limit yet. The likelier one is its 8 lists in flight, about 5,000 calls, on nodes whose code was still being compiled. Try 16 first.

## Wrong guesses

- Refusing every `Sec-Fetch-*` header would have shut out Node's `fetch`, which sends `Sec-Fetch-Mode`. Only browsers send `Sec-Fetch-Site`.
- The first version charged a list's replies as they came. A list of 10,000 malformed calls has none that come, so 20 KB earned over 1 MB that no budget counted. Reading found it.
- The first plan had the examples build each call from a flat line. JavaScript would have rounded large amounts, and both would have hidden a repeated field. They now send each line as it came.

## Not done

- The gateway cannot take quoted numbers in the arguments of applications other than the ledger, since only nodes have their types.
- A program behind it is not told of a restore, other than by `LOST` on a cursor or one read. The gateway prints the break.
- The outside check covers the lists on nodes, but not the gateway.
- `events/page` opens a new stream for each page. Keeping the last one open would spare a node a search of its log.

## Lists that filled the heap

An independent tester (a model) kept 400 lists of 10,000 short calls in flight. Each was admitted by its text's size, and then became 10,000 objects, most only to be refused one by one. The leader held 870 MB of them, stalled for memory, and lost the lead in four runs of four.

A list is now charged 1 KiB for each call once the calls are counted, and is refused whole if that has no room. In one run of the same flood the lead stayed, and another bank's longest wait on that node was 1.3 s where it had been 3. The collector still stalled 39 times, as the refused bodies alone were 170 MB of garbage a second.
