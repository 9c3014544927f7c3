# The client's backlog, and when it sends again

**Decided:** writes wait in one ordered backlog until a near node grants credit. A late attempt stays open beside its resend. All of it runs on an injected clock.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Offered a third more than the cluster could do, some writes waited 39 s while the median waited 0.9.
A refused write went to a timer of its own, each link had its own queue and a window that was guessed
from refusals, and a resend forgot the first attempt. That last point also made two hangs. On a slow
line the pong queued behind a large reply, so the call was taken from node after node and never
finished. And a write on a follower that had lost its peers was never taken from it, as that answered
its pings.

## What took the place of what

| Was | It had gained | Now |
| --- | --- | --- |
| A window learned from refusals | A backlog left as soon as there was room | The node's credit, so nothing need be refused first |
| A queue for each link, and a timer for each refused write | | One backlog in the order of submission. A write that comes back takes its old place |
| A resend of every write at each change of leader | No timer between the election and the resend | The node offers them to the new leader. The client leaves only a node that misses the election |
| A ping after 100 ms, a probe after 12, a grudge of 100 ms, and at most one rescue a second | The tail under loss | One estimate. Overdue moves new work, and a grace that doubles decides about the rest |
| Writes to the leader unless the cluster was busy | A hop at low rates | Always a near follower |
| Messages 1 ms apart | 9% for a flooded leader | A message leaves when the loop's turn ends |

## Choices

| Question | Option | Why or why not |
| --- | --- | --- |
| When to resend | Whenever an answer is overdue | The simplest rule, but an election would double every write in flight just when the new leader is coldest |
| | Send the oldest write elsewhere as a probe, as TCP does | Needs no pings. But the probe puts that write in doubt, and a `submit` must then wait for its commit |
| | **Only on evidence:** no byte after a ping, or another node answers in time | Nothing is sent twice while the whole cluster is slow |
| The first attempt | Forget it | Whatever is slower than the timeout never finishes |
| | **Keep it open** | The first answer counts, and a resend that still waits for credit is dropped |
| Spreading load | Take the least loaded node | All clients hear the same report, and would move together |
| | **Move with a chance of half the relative difference** | The loads meet, with a time constant of about a second |
| Telling the load | Push it to every session when it moves | A compaction would cause 2,000 messages at once |
| | **With the next message, and on a ping** | Only a client whose own node is busy asks another |
| A backlog longer than the timeout | Send in order regardless | Each write would leave just before its deadline, commit, and be reported unknown |
| | **Refuse what cannot be answered in time** | What is sent succeeds, and the rest has no effect |

A handle may say Invalid only if no attempt can take effect. Giving a handle a second ID would have
changed what `id()` means, so a `submit` with an attempt unaccounted for waits for its commit instead.

## What the client costs

A real client against a stub that answers after 20 ms, with calls of 300 bytes. Single runs on a shared
machine with a load of 30, so only a hint. Processor time is that of the client's loops.

| | 0.1.0: µs a write; writes a message | Now |
| --- | --- | --- |
| One client, 200,000 a second | 2.1; 243 | 2.7; 35 |
| 200 clients, 100,000 a second in all | 23; 1.7 | 28; 1.4 |

So giving up the spacing costs about a quarter more, and saves up to a millisecond's wait. A message
costs about 39 µs in both, and a write about 2. The profile is flat, with this module at a fifth of the
Java samples: the rest is gRPC, HTTP/2 and buffers, beside TLS and the kernel. When a loop runs short of
time its messages grow by themselves.

## In the simulator

Every other seed runs a real client beside the simulator's own, over lines that hold messages up for
seconds. Both rules above are planted as bugs:

| Patch | Failed seeds |
| --- | --- |
| `handle-forgets-attempt`: a handle is given while an earlier attempt may arrive | 13 of 3,000 |
| `refusal-ignores-open-attempt`: a write is called refused though an attempt is open | 21 of 87 |
| None | 0 of 4,000, with 179,000 calls |

The node's side of those sessions is the simulator's own, down to the real proposer. Reads are not
sent through it.

## Mistakes

- The grace was worked out anew at each look. The resend doubled it, so the node was no longer late
  when its writes came to be sent, and they stayed. The simulated test found it at its first run.
- A client kept the first near node that connected, which is the same one for most clients.
