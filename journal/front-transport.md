# The client transport

**Decided:** gRPC and HTTPS on one port, with many requests to a message.
**Still holds:** yes, but for the beat.
**Superseded by:** [one write path](one-write-path.md), for the beat.

**Problem.** gRPC and HTTPS must share one port and one implementation, and the leader must take
90,000 writes a second from hundreds of connections. The feasibility runs said that batching matters
more than the library: 31 µs a request un-batched on grpc-java and Armeria alike, 26 on bare Netty.

**Decision.** Armeria, for both protocols on one port, reflection and certificate reloading. HTTPS
requests are translated into the protobuf messages, so each operation exists once. A session carries
many requests and replies to a message, and has one message in flight each way.

## Where the time goes

In `bench steady` (3 voters, 40,000/s, 289 write connections, de2be5f) the loops were 34% of the
leader's 104 µs a transaction, the largest share. By what each sample was in:

| send | sleep and wake | Netty pipeline | Armeria and gRPC | BoringSSL | ours | protobuf | recv | HTTP/2 | buffers, TLS handler |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18% | 15% | 15% | 10% | 9% | 8% | 6% | 6% | 5% | 7% |

The profile is flat: no Java method has 3% of its own, and the leaves are first touches of a
connection's state. The cost is per message, and the reference traffic has only three writes to one.

## Waking on a beat

Measured with the real front before a fake replica that spins 5 µs a write and commits after 20 ms;
285 connections, the reference skew and clumps, JVM told it has 8 cores. Single runs on a shared
machine (load 25), so differences under 15% are noise. CPU is µs a write.

| 40,000/s | Loops' CPU | Executors' CPU | Switches a write | Median wait over 20 ms |
| --- | --- | --- | --- | --- |
| 4 loops, woken by each message (de2be5f) | 29.3 | 8.2 | 0.42 | 1.8 ms |
| The same, executor woken once a turn | 28.5 | 7.9 | 0.39 | 1.8 |
| 4 loops, beat of 0.5 ms | 30.3 | 6.6 | 0.25 | 2.0 |
| 4 loops, beat of 1 ms | 25.1 | 6.0 | 0.13 | 2.3 |
| 2 loops, beat of 1 ms | 19.9 | 6.0 | 0.08 | 2.3 |

At 90,000/s the loops took 17.2 µs before and 15.5 with three on a beat: load batches by itself.
daa5ac3 keeps the 1 ms beat, with three loops for eight cores, because two would saturate near
125,000/s. It applies only while about 250 writes are under way, so a lone client is answered at once.

On separate machines the leader's limit turned out to be packets from hundreds of thin connections, so
busy clients write through a follower. Its loops fill one message a beat, with no hand-off, and the
leader gives each follower's link to one loop (d893bc9).

## Not built

- **Our own framing under Armeria's gRPC layer,** or a server on bare Netty. By the table it would
  save at most 10% and 25% of the loops' time, for hand-made HTTP/2 plumbing.
- **Heartbeats from the server.** Ten a second on 2,000 connections are 20,000 messages a second,
  more than the writes at 40,000/s need. Clients ping only when they are owed a reply.
- **Forwarding a wait for commit.** A follower asks the leader for the ID alone and follows it in its
  own log, so its client still gets Committed or Invalid if the leader dies.

## What the tests found

- Updating Armeria's request context replaces the raw path with the normalised one, which made `a//b`
  and `a/b` one key. Armeria also refuses control characters and `..`, hence `keys=base64`.
- Readers made replies faster than the loop counted them. One client that asked for 2 GiB and did not
  read used up the buffer budget of every identity. Large replies are now counted where they are made.
- Giving up on forwarded requests at a change of leader lost the answer to `transfer-leader` itself.
- Armeria reset a stream whose body it had not read, so a client could miss an early 403.
- Armeria's default drain kept a stopping leader in office, and deaf, for a second.

**Wrong guess.** That waking executors was the cost, and deferring it would be enough. It changed
nothing until the loops themselves gathered work.
