# An overload's fairness, and what non-voters take on

**Decided:** a client may have 128 late writes on a full node. Non-voters need no rule of their own.
**Still holds:** yes.
**Superseded by:** [what limits an overloaded cluster](overload.md), for the causes of its figures.

## Overload

These are single runs of `bench rig` on a 32-core virtual machine. The lead moved in neither, and no answer was wrong.

| Offered | All commits a second | At the pace of the measured follower's banks | Its collector, µs |
| --- | --- | --- | --- |
| 285,000 for 10 s, after 190,000 had failed to hold | 195,000 | 197,000 | 1.35 |
| 320,000 for 8 s, an hour's work later and straight after a short warm-up | 192,000 | 132,000 | 2.3 |

So the first committed more than its capacity, and the second far less for that follower's banks. The other nodes go on committing there, and the follower must apply all of that before its own clients' writes. The rig's banks cannot leave it.
The collector took a quarter to a half of a core. Neither the sessions' first credit nor the window's growth was tested as its cause.

### A trap for small banks

Three nodes on a core each were offered 27,000 a second, and committed 23,000. Every small eastern bank had a median excess under 200 ms, and a p99 of 6 s.

A client held its writes back from a full node once its oldest was 50 ms late, but for one probe every 50 ms. If the node is that late for other clients' sake, the probes are late too, and the client stays at twenty writes a second.
In the client's model, one that wrote a hundred a second had 328 of 500 answered after 5.3 s.

It now holds back only once 128 of its writes stand in a queue, which gives clients with a backlog equal rates. In the model all 500 take under 300 ms. With 32, a bank of 110 writes a second was still held when its node took 0.6 s.

| Three nodes on a core each; the middle small eastern bank's excess p99, s | Before | After |
| --- | --- | --- |
| At 27,000 a second, with a limit of 32 | 6.3 | 3.3; 0.7 |
| At 32,000, with 128 | 11.4; 39.6 | 1.7; 14.8; 5.3; one run was stopped |

**That is no proof.** Such nodes commit 11,000 to 25,000 a second from run to run. And in the rig's second run above, which had the change, small banks had a median of 57 to 92 ms and still a p99 of 8 s.
A trace of the clients in the last local run shows such writes leaving at once, and waiting 2 to 3.5 s on a follower where every bank had about a hundred. So that node served its own clients at a third of its usual rate for seconds.
The likely cause is that turns are fair only within a node: nothing makes the others leave a busy follower time for its clients. That was not shown.

## Non-voters

`bench steady --rate 60000` ran once on seven voters, and once with `--non-voters 2` in the east. The host withheld time in both, so only the counts are sure.

| | Seven voters | With two non-voters |
| --- | --- | --- |
| Writes a second on the eastern followers | 20,900; 11,600 | 10,600; 4,300 |
| On the non-voters | | 9,900; 9,100 |
| The leader's `core` and relief, µs | 12.1 | 11.0 |

So banks use them unasked, the busiest node's clients halve, and the leader's sequencing thread pays nothing that showed.

At 195,000 a second the rig's follower took 32 µs for each write that it served, and 15 for each of the cluster's. Serving 28% of them, that is 24 µs. Two non-voters make it 19.5, which is a fifth more capacity, until the leader's limit.
One machine cannot show that, as nine nodes fill it long before.
