# Admission

**Decided:** a lane for each identity, a throttle, holding sessions back, and then refusing.
**Still holds:** the lanes, the shares of memory, and the pacing of polls and conflicts.
**Superseded by:** [one write path](one-write-path.md), for the throttle and the holding back.

**Problem.** One bank floods the leader to twice its capacity. Commits must stay near capacity, the
other banks must keep their wait, and memory must stay bounded.

**Decision.** Four mechanisms, in the order in which a flood meets them.

1. **A lane for each identity,** served in turns of about 250 µs. A batch never mixes identities, so a
   slow procedure sits in front of nobody else's.
2. **A throttle** on the identity with the most writes under way, when commits take longer than usual.
3. **Holding back:** while its lane has plenty, an identity's sessions are not read.
4. **Refusing,** with a time to retry, once a lane is 1 s behind or over its share of memory. The
   share is "no more than is still free", which needs no weights and no count of members.

## Refusing alone was not enough

The first version (221e16a) had only 1 and 4, refusing at 250 ms. Under a general backlog the loops
spent their time on refusals and resends, and the oldest requests came back last. It also had nothing
against a queue *behind* the executors, where order is by arrival. de2be5f added 2 and 3.

`bench overload --voters 3 --connections 860 --accounts 50000 --ordinary-rate 30000 --rate 300000`,
all on one quiet 32-core machine, three runs each, no violation in any:

| Front | Committed/s | Others' excess p99: before, during, 2 s after | Refused |
| --- | --- | --- | --- |
| 1 and 4, 8 s of flood | 14,100-18,900 | 15-21 ms, 24-29 s, 17-21 s | 410,000-600,000 |
| All four (daa5ac3), 8 s | 113,000-129,000 | 19 ms, 35-41 ms, 18-23 ms | 0 |

**That table flatters the change.** The first row is mostly a second fault, which the throttle hid by
keeping the sequencer's intake short. A run on a busy machine collapsed to 10,000/s with the throttle
too. Its profile had 46% of the executors' CPU in the intake's fair semaphore: once 32 threads queued
there, each batch cost one wake-up in series. The pool counted that wait as the cost of a write and
shrank batches to one, which kept the convoy alive. 846dde2 replaced the semaphore; f2e307f bounds how
fast the estimate of cost may grow, and keeps executors to half of the cores unless their CPU use shows
that they wait for the disk.

## Tuning the throttle

In a model of one link (100 writes/ms, 20 ms round trip, others at 40%, a flood of 200%), in steps of
1 ms, after the first second of the flood. `ThrottleTest` runs the same model against the real class.

| Rule each 10 ms | Link used | Queue, p50 and p99 | The same at a 64 ms round trip |
| --- | --- | --- | --- |
| None | 100% | 1,738 and 2,882 ms, growing | |
| Cut by target/delay, else grow 4% | 98.6% | 3 and 10 ms | |
| (target/delay)^0.5 | 100% | 5 and 10 ms | 88%; 5 and 46 ms |
| **(target/delay)^0.15** | 100% | 5 and 7 ms | 100%; 16 and 30 ms |
| The same, with a target of 1/8 over the round trip instead of 1/4 | 100% | 2 and 4 ms | 99.6%; 6 and 14 ms |

The tighter target looks better here, but real commits vary by more than 2.5 ms with no flood, and the
throttle would then hold a large bank back for nothing. That was judged, not measured. Every rule let a
new flood build a queue of 58 ms before it showed, so the allowance now stays near what is in use.

"Usual" was first the quickest commit of the last minute. That held a large bank at its floor for
good whenever commits were slow for another reason, such as a busy machine. It is now an average, learnt
while no bank dominates and for a second after cutting to the floor has not helped.

A plain cap on uncommitted writes was ruled out: the window must be able to run 60,000 versions ahead
of a slow link. Hence the floor of a quarter of all writes under way, which no bank of the reference mix
reaches. The price: a flooder keeps a quarter of the throughput. If the limit lies behind the executors
and the others need over three quarters, or four banks flood together, everyone queues until the write
budget or the window is full.

## Floods through a follower

The leader cannot stop reading a follower's link, which all banks share. So the follower holds an
identity's sessions once 4,096 of its forwarded writes await an ID (d893bc9). At 2737f52, with 20,000/s of ordinary
traffic, a flood to 250,000/s for 10 s and three voters, one run on a busy machine (load 40 to 80)
committed 122,000/s and refused nothing. The others' excess p99 was 23 ms before, 48 during and 31 after.

That let a flood through in bursts, as its sessions resumed almost together. Now the credit gates the
identity's lane, and one session resumes for each 256 writes taken (a5b2ff9). With seven nodes held to
three cores each, 30,000/s of ordinary traffic and a flood to 160,000/s, three runs of each in turn:

| | Committed/s | Others' excess p99, ms |
| --- | --- | --- |
| Before (8bdb66d) | 69,000; 95,600; 77,500 | 179; 99; 123 |
| After | 75,300; 92,100; 104,300 | 151; 82; 86 |

The ranges overlap, and the host withheld more time from the first row. It stayed because it is also less code.

## On seven machines

`bench overload --rate 280000 --accounts 300000 --no-digest` at 8f21404, on 8-core machines whose
capacity had just been measured as 140,000/s in steps of 8 s. The flood is plain transfers, which cost
less than the reference mix. No run had a violation, a refusal or an election, and memory grew by under 1%.

| Seed | Flood, s | Committed/s | Others' wait p99: before, during | Their excess p99: before, during, 2 s after |
| --- | --- | --- | --- | --- |
| 8103 | 15 | 146,700 | 97, 122 | 17, **99**, 16 |
| 8106 | 30 | 167,200 | 96, 127 | 15, **100**, 13 |
| 8107 | 12 | 172,800 | 95, 128 | 13, **98**, 15 |

So the wait stays within twice its usual p99, and the excess does not. The worst of it is the driver's.
In the last run two processes shared the east banks. Of the 21 largest banks, those in the flooder's
process had an excess p99 of 350 to 383 ms, and that driver ran up to 504 ms late. The other east banks
had 48 to 64 ms, and central and west 28 to 32. Those figures are the cluster's, and are still over twice
the usual. The throttle aims to keep the leader full; holding the flooder lower was not tried.

## Status polls

Polls on a session are cheap, and one in a call of its own is not. Four members made 28,000 calls a
second, and with 58,000 polls on sessions they raised the leader's cost from about 55 to 75 µs for each
write at 40,000/s (3da313e, three voters on one machine). Such calls are now paced at 500 a second for
each identity (e14170f). On the seven machines (8f21404, seeds 8101 and 8105), 2,500 calls and 84,000
session polls a second left the writes' excess p99 at 15 ms at 40,000/s. At 90,000/s they raised it from
23 to 37 ms, and the wait's p99 by 8%.

## Conflicts

Refusing a repeat offender's next attempt would starve it: by the time it is let in, its reads are
stale. So replies are held instead. `bench hot-keys --voters 3 --rate 20000`, 256 client transactions
on one key for about 10 s; one run each, on a shared machine with a load of 30 to 80:

| Replies held | Attempts/s | Commits/s | Longest wait for a win | Other keys' p99 |
| --- | --- | --- | --- | --- |
| Conflicts, to 200/s, for at most 250 ms (221e16a) | 1,054 | 138 | The whole run | 1.10 times |
| Conflicts and wins in one line for the key (26dca3e) | 218 | 123 | The whole run | 1.07 |
| **Two lines, losers first (099038a)** | 185 | 124 | 4.2 s; an even share is 2.1 s | 1.28 |

One line was not enough because 44% of retries still lost, and each loss cost another whole round. The
last column is within that machine's noise: stages with no client transactions read 0.98 to 1.49.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [limits.md](../docs/limits.md), "Sharing a node":

| Resource | Whole node |
| --- | --- |
| Shown heads until checked. Signatures are verified for up to 50 a second for each identity, after a burst of 100 | 4,096 |
| Handshakes that are unfinished or fail | 50 a second from each address, after a burst of 2,048. Addresses that have never shown a good certificate share four times that, and are closed beyond it. The others, such as a load balancer's, share 400 a second more, and wait up to 2 s for their turn |

A connection has up to 1,024 streams, or 64 pipelined HTTP/1.1 requests. A session with 1 MiB of replies untaken
is not read, and at 16 MiB its short reads are refused. Long reads first wait about 10 s for room. An identity past its share of untaken replies has its feeds paused, and
with 2,048 untaken refusals loses connections.

At a follower, an identity awaits about 1 MiB of results from calls that only the leader can run, and at most 256 of them, or 256 more for each 8 ms of the round trip beyond 20. Its further writes wait.
The leader starts none of them while it has 16 MiB of that identity's results left to send to that node.
The leader has 512 KiB of results over 1 KiB on the way to each node, and identities take turns.
They also wait while it is past its share of untaken replies, or of 32 MiB for results that await their commit.

After a change of leader, a node serves the waiting writes in order of arrival for up to 3 s, past the gates `races` and `flood`. At all other times threads serve identities in turn:

- **Executors** (4 a core, 8 to 32) run writes, and are shared by time. One for two cores, up to six, compute; the rest
  stand in for blocked ones. An identity may hold two thirds, and a procedure half. An identity starts no further
  call of a procedure while two have run for over 4 ms.
- **Event loops** (3 for 8 cores, 1 to 4) answer gets of up to 24 keys and 8 KiB from memory, at most 64 in a turn.
- **The beat.** While most of a node's requests are writes, and thousands come in a second, it reads its clients' connections at intervals. A write then waits for about eight to come: 0.25 to 1 ms, and no more than a twentieth of what a commit takes. A read waits up to 0.5 ms, and replies do not wait. As the node's cores go from 75% to 95% busy, reads, writes and replies each wait longer, by up to a third of a commit and at most 8 ms. There is no beat if commits take under 8 ms.
- **Readers** (2 a core, 4 to 16) serve up to 1,000 rows. **Auditors** (1 for 2 cores, 2 to 6) serve larger reads, history, auditors' feeds that are behind, digests
  and backups. While they wait for the disk, up to eight times as many work, but no more than one for each 48 MiB of heap. An identity with 64 items waiting is refused once the oldest has waited 500 ms, or 5 s for auditors.
- **Scanners** (1 a core, up to 8, and 1 for each 192 MiB of heap) read ahead of digests and backups, at low priority. Each holds at most two pieces of about 5 MB.
- **Feeds and events that have caught up** have two threads of their own. They get a page every 20 to 40 ms, from the last 16 spans of the log that the node has decoded, at most 32 MiB of it. Those that are behind have two more, where those that need no read go first, and the rearmost gets every other turn. They read up to 8 MiB for a page, and share the last 24 MiB.
- **The record** keeps about 30 MB on the heap for each file that no flush has finished yet, 24 MiB of finished files' indexes, 4 MiB of their filters, and 480,000 postings, or 24 MiB of their keys, of each application's index (fewer on a heap under 1.4 GB). A scan has at most 32 of its files open.
- **Up to 32 MiB of committed batches,** or a 32nd of the heap, wait for the live feeds, and as many for the record's index. Beyond that, each reads what it has missed from the disk.
- **Reads of the archive** have as many threads of their own as there are auditors. One that takes over 30 s is `UNAVAILABLE`. A feed waits for its turn for as long as the queue moves, and sends heartbeats meanwhile. A statement of retired entries looks into every later file of the index, so from a bucket an old one can take many pages.

Writes that keep to their [credit](../docs/internals/architecture.md#credit) are refused for load only once they have [waited too long](../docs/limits.md#waits), or if the [window](../docs/limits.md#store-and-history) or the [line for a key](../docs/transactions.md#lost-races) is full. HTTPS and unary calls have no credit, so a write there is refused at once while its identity's oldest has waited a second for its turn.
Writes wait in the client while their identity has 256 KiB more queued on the node than under way, or half as much once one has
waited 20 ms. They wait on the node while:

- it has used its credit (a share of 64 MiB or a quarter of the window's room, less twelve times the sequencer's queue), or the identity its share;
- it has 1 MiB more on the way to the leader than its rate needs, or is 40,000 versions behind. After a second that far behind, or stuck, it refuses them;
- the identity floods: it has a quarter more writes under way than all others, and 1,024 more than its rate needs;
- the leader runs over a sixteenth of the identity's writes, and it has used its *race window* of unanswered ones. Each such run
  sets that from its use: to four times as many (at least 256, and at most 1,500 more) on a calm leader, or else to what keeps the line there at 30 ms and the core thread
  at most 70 to 96% busy, the lower the more of its writes the leader runs. It is at least 4, and up to 2 more for each millisecond of the round trip.
  A pulse may pass the window by as many writes as the identity started without a queue in about the last 2 s.
