# Routes, and one rule for lateness

**Decided:** the leader plans each message's route in the consensus core, and sends one copy, to each neighbour in turn. What is overdue goes again by another path. The transport only moves frames.
**Still holds:** yes, but for congestion control and the rules for starting over.
**Superseded by:** [long links](long-links.md), on those two; and [straight copies](entry-cadence.md) of dense entries.

## The problem

The leader's packets limited capacity: three copies of each entry, about 900 bytes a transaction, and up
to 1,250 with repairs. Relays lived in the transport, which read acknowledgements, kept a second table
of progress and guessed from sequence numbers which messages were repairs. There were eight answers to a
late packet and three estimates of a round trip, and the simulator ran none of the transport's.

## Who gets a copy

Seven machines, the reference links, an MTU of 8,500, `8fba2c2`. Single runs, all on one set of machines.
Waits are the excess p50 / p99 in ms.

| | Leader's bytes a transaction | 90,000/s | Offered 140,000/s | 1% loss, 40,000/s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1,020 to 1,250 | 19 to 22 / 50 to 95 | | 56 / 172 |
| Three copies, planned in the core (`-Dtidemark.hubs=false`) | 874 | 21.1 / 56 | 127,000/s; 936 / 16,000 | 32 / 116 |
| **One copy, to a hub** | **301** | 25.7 / 64 | **138,000/s; 145 / 4,047** | 34 / 114 |
| The same, with BBR left alone | | 25.9 / 74 | | **32 / 89** |

The hub costs one hop inside the region. That is 4.5 ms on these machines, whose tunnels are slow, and
0.5 ms in the simulator. Three copies stay behind the switch for that reason. Since `f2011f0` a hub also
sends the far copies first, and before it unpacks its own.

Hubs take turns because a fixed one would send three copies, and a follower is about as busy as the
leader. Not built:

- **Three copies while the rate is low.** Entries commit in order, so only sending all of them directly
  saves the hop. The hubs' long streams would then be cold when a burst came.
- **One copy to the deciding region,** which relays back. Its way is as long, and one lost packet stalls it.
- **A chain,** in which each neighbour serves one far follower. One slow neighbour would take two voters out.

On long links (80, 90 and 130 ms, 0.02% loss) the same commit had an excess of 19 / 89 ms at 40,000/s and
loaded 52 MB/s with BBR, and 17 / 121 ms and 50 MB/s with the rule that chose Reno. 0.1.0 had 15 / 84 ms
and 54 MB/s on the same machines, so **nothing was gained there**, against targets of 40 ms and 80 MB/s. For `bench kv` the leader sent 2,752 bytes
a transaction, from 12,054.

The limit on that load was not found. By arithmetic it is neither credit (9 MB for each node, returned within
5 ms) nor the window (16 MiB in 85 ms), and three nodes behind the link emulator, on a busy machine, loaded
86 MB/s.

**Congestion control** is now the system's. Choosing Reno on short links had been fitted to an MTU of
60,000, and the last row shows no gain at 8,500. The rule was last in `8d3ade3`.

## What took the place of what

| Before | Now |
| --- | --- |
| Gap repair; the tail probe; the transport's suspects; its watch on the near relay | `Paths`: an overdue message goes again, and a `Detour` avoids the hop |
| Starting over after 1, 2, 4 and 8 s | Kept, for a connection that broke with a window's worth on it |
| Two copies to the deciding region | Kept, in `Routes` |
| Four streams for acknowledgements | All control messages take four streams |
| Conversations, with IDs and reports of loss | Plain frames, since proposers resend by themselves. Sending twice on a lossy link is kept: a resend comes no sooner than TCP's own repair |
| Round trips in `Contact`, `Connection` and `Congestion` | `Contact` alone. A proposer times its own proposals, with the same class |

## What each part gains

`RelayTest`, in simulated time: seven nodes, an entry every 2 ms for 4 s (12 s under loss), one seed. Times
are in ms until a majority holds an entry, and the floor is 10. Each part was taken out by itself.

| Part | Case | With it: median / p99 | Without |
| --- | --- | --- | --- |
| The second copy to the deciding region | 0.2% of messages stall their stream | 10.8 / 12.7 | 11.0 / 26.6 |
| | 10% do | 12.8 / 34.6 | 23.1 / 35.7 |
| Sending again | A hub pauses | 11.1 / 15.6; longest 54 | 11.4 / 1,048 |
| | Both hubs die | 32 / 81 | 32 / 1,150 |
| The detour | A hub pauses | 11.1 / 15.6 | 11.1 / 100 |
| | The hubs are cut from the deciding region | 10.4 / 103 | Not all arrived in 16 s |
| Giving up a hop that is slow but moving | A slow link to one hub | 10.9 / 428 | 163 / 1,622 |
| New entries wait for the majority's window | The window is full | 1.06 copies | 1.46 copies |
| The budget for repeats, before the next part | The leader's links carry three quarters of the load | 9.5 copies | 20.8 copies |
| Putting up with the leader's own full link | The same | 1.06 copies; p99 2,462 | 9.3 copies; p99 6,659 |

The simulator's streams stall but have no congestion window, and it limits each link rather than a
machine's whole traffic. The old rules were in the transport, so they could not be run here for comparison.

## Wrong turns

- **A margin of 12 ms** passed over a paused hub in 26 ms rather than 54. But a sudden jitter of 15 ms then
  caused repeats, until the next heartbeat had measured it, and the paused hub cost 1.27 copies an entry
  rather than 1.00. The margin is 40 ms.
- **A fixed budget of 8 MiB for repeats** let a slow link collapse, at 22 copies an entry. Repeats queued
  ahead of what was needed, so the follower seemed stuck, and that caused more.
- **Counting a repeat's arrival as progress** kept a follower that had lost many small messages from ever starting over.
  Repeats are rationed, so in the simulator it gained about 200 versions a second while 3,000 were written.
  Now one that holds later entries, and has moved only by repeats for a second, starts over from the end of its log.
- **Dropping a hub that is half as quick as the other** cut the cost of one slow link from 457 ms to 57. When
  both links were nearly full it put the whole load on one, and the p99 went from 0.2 s to 3.5. A really
  slow link also delays heartbeats, and a neighbour that answers 4 ms slower than the quickest is no hub.
- **Blaming a follower for its relay's queue** put everyone downstream on the leader's own copies.
- **Calling the leader congested once no majority was on time** came too late to help: 9.5 copies against 9.3.
- **Passing over a long stream whose TCP window is full** (`97534bc8`, reverted). The guess was that the p99 of
  one round trip in `bench far` comes from BBR, which cuts each stream to four packets for 200 ms every ten
  seconds. On separate machines it was far worse: 346 / 1,136 ms and 39 MB/s, against 19 / 89 and 52, in one
  run each. **That verdict is unsound.** The same machines then gave 339 / 6,877 without the change, and
  73 / 358 for release 0.1.0, so [they had degraded](timing-the-rebuild.md#long-links). The guess itself is still untested: watch
  `ss -ti` during a run before trying again.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [consensus.md](../docs/internals/consensus.md), "Replication":

A follower first drops whatever the leader's log lacks, so that one encoded copy of each entry serves all.
It holds up to 64 MiB of entries that come early. If its running log hash differs from the leader's, it stops.
Followers 12 ms nearer or farther than the nearest majority sync and acknowledge about every 8 ms. The other voters are the *deciding* ones, and do both at once.

At most 32 MiB are on their way to one follower's disk. New entries wait until a majority has under 16 MiB.

A follower that is behind is served from disk, or fetches a checkpoint if the entries are trimmed. While commits
go on without it, it gets as much as is newly written plus 32 MiB a second, and at least 96. There
is no limit if it is under 10 s behind and commits wait for a farther follower in its place.

A write that finds the leader idle becomes an entry at once. Under load, entries are 0.5 ms apart on average, or an eighth of a commit's time if that is less.
A busy leader makes that up to 0.65 ms, and queues on the way to a commit stretch it to at most 2 ms.
An entry leaves as soon as it holds as many writes as usually arrive in that spacing. It waits at least half of the spacing, and at most one and a half. A new watermark is told first.

While entries are under 1.5 ms apart, or those of 16 KiB under 3 ms, the leader sends each straight to the deciding voters, and a batch to the others every 2 ms.
That triples its traffic, so it stops when four timed commits in a row are 32 ms late, when the copies to all deciding voters are overdue, or when the log grows by 128 MB a second before compression.
In its first 4 s, a leader sends a backlog straight however large or late it is.

Otherwise, and for those batches, the leader sends each entry once, to a *hub*: each follower in its own region, in turn. The hub passes it
to its neighbours, to one member of each region that the nearest majority needs, and to two of the
region that completes it. Those two serve the regions beyond. With no working neighbour, or with
`-Dtidemark.hubs=false`, the leader does the hub's part. That saves a short hop, and triples its traffic.

| When | Then |
| --- | --- |
| A follower outside the leader's region has had a gap for 4 ms | It borrows the entries from a neighbour |
| Lost packets hold up three commits, under 2 s apart, at a deciding voter that has no neighbour | It gets a second copy of each message, if another stream has room, for 16 s, and four times as long after each relapse, up to 5 minutes. A queue of 60 ms on its link ends that |
| The leader has been silent for 200 ms | Its neighbours borrow what other voters hold beyond their logs, so that they can win an election. Other followers ask their own neighbours |
| A message is late by a round trip and 40 ms; or by 400 ms more, on a relay's hop that is slow but moving | It goes again by another path, at most twice. The follower relays nothing until 40 ms after it has caught up, and four times as long after each relapse, up to 16 s |
| Nothing arrives for 1 s, then 2, 4 and 8 s | All that has not arrived is sent afresh |
| The leader's own copies queue on the way to two followers | Its link is taken to be full, and slowness alone causes no repeats |

Loans and repeats are each limited to an eighth of what was received lately.

Heartbeats and votes have TCP connections of their own, and never queue behind entries. Each kind of traffic has
several, and a message takes the first that can send it at once. Where the system uses BBR, most use Reno, which
sends a burst at once. The rest take what Reno cannot carry on a long, lossy link.
