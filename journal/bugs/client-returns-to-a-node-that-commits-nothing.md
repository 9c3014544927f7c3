# The client kept returning to a node that committed nothing

Kind: crash or hang. State: fixed.

## Who found it

A reviewer (a model), by reading release 0.5.0. It then showed in simulated time, and was not tried on real nodes.

## How it showed

A follower answered pings and failed every write. Its clients left it, and came back every few seconds, each time with late writes and resends.

## The cause

A node reports the mean wait of its recent commits, and zero if it had too few. So a node that commits nothing looks like an idle one, and clients drift back to an idle neighbour to keep the load even.

The node's failures taught the client nothing. They came after another node had committed the resend, and were ignored. One that came in time shunned the node for only a second.

## The fix

A node that fails a write which another has committed is shunned as well. While others commit, each relapse makes that six times longer, up to 216 s. A success there, a new session or a new leader ends it.
The client never drifts back to such a node for evenness alone, unless the node reports commits of other clients.

A client whose region has no other node must try again now and then, since only a write can show that the node has recovered. It does so after 1, 6, 36 and 216 s.

| Other option | Why not |
| --- | --- |
| The node reports its oldest unfinished write | Once its clients have left, it has none |
| Probe it with a copy of a write | Each copy is an open attempt, for which a refusal must wait |
| Never move to a node with overdue writes | Tried. A lone client of a cluster that is slow as a whole then settled later, which `SlowNodesTest` caught |

## The test

`LeavingTest.aNodeThatCommitsNothingIsNotReturnedTo` counts the returns in two minutes.

## What it cost

A node that all its clients have left stays idle after it has recovered, until a neighbour slows down or a new client draws it. A region's only node may be avoided for minutes after a long fault.
