# The console

**Decided:** a command on the operator's machine polls the nodes twice a second, and serves one page. It reuses the records of `status`, `top` and `explain`, and adds no port or call to a node.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the history lies | Five minutes in the command, so a page that opens late has them | In the page, which would open empty just when somebody is called. In the nodes, whose hour of vitals has no Pending or Invalid |
| Keeping other users out | A secret in the address's fragment, which the page sends as a header | A cookie, which a browser sends to every port of the host, and so to another user's server. A query, which stays in logs |
| Keeping other pages out | The same header, which needs a preflight that is never granted, and a check of `Host` | |
| Banks' text | Only text nodes, under a policy that allows no inline script | Escaping by hand |
| Plots | uPlot, 50 KB from a WebJar | ECharts, twenty times as large, in a release that has a limit on its size |
| The demo | Finds the console as a service, and runs it in its own process | A child process, which is another JVM to start and to stop |

## Showing Invalid

A cut-off leader does not know that its writes are Invalid, so its status says Pending until the cut heals. A page that only drew statuses would have shown them vanish, and never turn Invalid.
The console asks the others instead. Once a later term has a commit, it searches the node's tail by halves for the first Invalid ID, which takes 16 questions for 60,000 versions. In the README's picture, the old leader's tail is partly Invalid, and the rest has committed elsewhere.

An election takes half a second, so the pile of Pending writes is one or two points of the plot.

## Limits

A round waits 1.5 s for a silent node, so the page then moves every 2 s. If a node has versions of two terms beyond its watermark, they all show as Pending.
