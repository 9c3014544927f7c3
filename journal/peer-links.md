# Peer links: versions, copies and streams

**Decided:** peers agree on a version from a range, and the log marks what all members speak. A member is the process that answers at its address. Topics share four lanes, whose streams carry both directions.
**Still holds:** yes.
**Superseded by:** [long links](long-links.md), on the number of streams, now 29.

## Versions

0.1.0 demanded an exact match, so no upgrade could roll. Now the greeting names a range. That covers
messages, but an entry outlives its connection, and must be readable by whoever replays it. So the list
of members carries a version, which the leader raises once every member, non-voters too, reports it.

The mark is in that list because the list already survives trimming, truncation and checkpoints. A kind
of entry of its own would have needed all three again. It rises by itself, as etcd's does. The price is
that an upgrade can be undone only until the last node has it. No version after the first exists yet, so
nothing waits for the mark today; `UpgradeTest`, `PeersTest` and `RollingUpgradeIT` run a made-up next one.

## A copy of a node

A second process on a copy of a follower's folder has a valid certificate. The two replaced each other's
connections, and 18 of 20 writes through the real one failed, with nothing in any log.

"The first one wins" would lock out a restarted node, or keep a copy that came first. "The last one wins"
was the fault. But only one process answers at the configured address, and every peer dials that address
anyway. So each greeting carries a random number, and the one heard on that dial is the member. While
nothing answers there a copy can connect, but is sent nothing.

## Keep-alive

32 of a follower's 38 streams to a peer were silent when idle. TCP's own keep-alive would do for a
firewall, but not through a proxy. A ping with an echo would wait behind 16 MiB of entries on a slow link,
and kill a stream that works. So each end sends an empty frame when it has nothing else, and any byte
that arrives counts as life.

## The test that failed now and then

`aLinkThatWentSilentIsReplacedAndItsSenderTold` sometimes heard of a second loss. Reading the code showed
two ways, both real. A dead link's connections were closed one by one, so a sender told of the first could
pick the next. And streams dialled while the control stream was down were closed when it came back. Now a
link is dropped whole, dials under way included, before any sender is told.

## Streams and threads

| For each peer | 0.1.0 | Now |
| --- | --- | --- |
| Connections | 38 | 21 |
| Threads, for all peers | 6 | 5 |
| Kinds of traffic that they carry | 6 | 8 and more; a new one costs a byte |

Answers to proposals already came back on the proposer's connections, where TCP's acknowledgements ride
along. Now every stream works that way, and only the first is dialled by both sides. The streams in each
lane were not reduced: they are what hides a lost packet, and their number is still unmeasured.
