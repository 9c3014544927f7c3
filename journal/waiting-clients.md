# Waiting clients stay on their event loops

**Decided:** each event loop keeps its own waiting writes.
**Still holds:** that the core thread does nothing for each of them.
**Superseded by:** [one write path](one-write-path.md): the proposer keeps them.

**Problem.** The store undoes 60,000 versions in about a millisecond, yet `drill rollback` took 69 and
146 ms with the old leader alive, and 16 ms with it dead. The difference was its waiting clients: the
core thread visited each, and posted its answer to the event loop of its connection.

**Decision.** Each loop keeps its own waiting writes (`Finals`), and the core thread wakes each loop
once when the watermark moves (9f201e8). Grouping the answers on the core thread would have done as
much for a rollback, but would have left it work for every ordinary write. It was not built.

A trace of the step then showed 4 to 8 ms of processor time, in two parts:

| Part | ms | Change |
| --- | --- | --- |
| Applying up to 1 MiB of the new leader's entries before anyone is told | 2 to 5 | That step applies one entry (3da313e) |
| The window's rollback, on code that had never run | 2 | No lambda is linked there (67a1b29) |

## Result

`drill rollback --seconds 10 --accounts 100000`, seven nodes on one 32-core machine that ran nothing
else, the two commits in turn. Each figure is one of the three replicas that undid 63,600 to 69,200
versions. No run had a violation. A third run of each was cut short by a time limit.

| Commit | Seed | Old leader alive, ms | Old leader dead, ms | Right answer after healing, ms: alive; dead |
| --- | --- | --- | --- | --- |
| b026774 | 75325020 | 2, 13, **353** | 0.5, 0.9, 7 | 445; 984 |
| b026774 | 1930056400 | 67, **252**, **314** | 0.6, 5, 47 | 762; 1,029 |
| eab4ab1 | 199508671 | 1.4, 7.8, 9.8 | 0.6, 4, 26 | 1,140; 16,136 |
| eab4ab1 | 190800635 | 1.0, 1.2, 1.5 | 1.6, 9, 26 | 819; 14,924 |

So the old code could miss even the 250 ms. The goal of 10 ms is now met with the old leader alive, and
missed with it dead. In a traced run of that case, nearly all of the slow replica's time went on
sending that step's messages; why that is slow was not found. On a machine with a load of 20 to 40 the
alive case took up to 41 ms, nearly all of it spent waiting for a core.

The last column's 15 s is no part of the rollback. Between the two commits, a restarted node stopped
answering before it has caught up, and catch-up was rationed. The ration has been raised since.

## What the clock covers

It stops, as it did before, when every waiting client's answer is in the hands of its event loop. What
is new is that the loop, not the core thread, looks up each status. Building the replies was never in
it: on a busy machine one loop took 204 ms for 37,604 of them. The Java client does not wait for those,
since it resends as soon as any node names a new leader.

## After the write path's rewrite

`drill rollback --seconds 8 --accounts 20000 --rate 20000` ran once at `cf629bf7`, on 20 quiet cores, with no violation. From the rollback's start until the last waiting write was told took
24 ms for 72,946 versions with the old leader alive, and 62 ms for 69,150 with it dead. Only 26 and 10 writes were still waiting, so this does not show 60,000 replies in that time.
