# How fast a sweep may go

## The problem

An independent tester (a model) placed 9,000 holds with one expiry. They took 8 and 16 s to lapse, and of 200,000 about half were still open after 130 s. Holds are 12% of the traffic, which is 10,800 a second at the peak. A pause of 5 s in the middle of a step also stopped all lapses for 95 s.

Each step was followed by a rest 19 times as long, whether it had searched in vain or sent 500 calls, and with no cap. Only one page of calls was in flight, so even without rests a commit of 50 ms allowed 10,000 a second.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| An index by expiry | Every hold pays two more writes, and each application would need its own |
| Many holds in one call | It helps only the ledger, and one capture makes the whole call run again |
| No rest while any row is due | A procedure that is refused, or that leaves its row due, would be called at full speed for ever |
| **Work that gets done pays for the walk** | Chosen |

## The choice

When a page of calls has been answered, the sweeper reads one of its rows again. If that is no longer due, up to 2,500 calls may be in flight, at up to 100,000 a second, and each call pays for 20 rows of walking without rest. Otherwise the old pace holds, with the rest capped at a second. So the cost follows the work, and under a steady load the backlog stops growing when one row in twenty is due.

With several pages in flight, a walk meets rows whose calls are on their way, so it remembers those. A walk whose notes overflowed starts again at once.

`SweepPaceTest` counts this on a simulated clock, with steps of 3 ms and commits of 30 ms.

## Measured

Three nodes on loopback shared a quiet 32-core machine, each with a 4 GiB heap. One bank placed 200,000 holds with one expiry in batches of 1,000. One client paid in a loop, with 5 ms between payments, and another polled the held amount. Each row is three runs.

| Version | All lapsed after | Payments' p99 before; meanwhile |
| --- | --- | --- |
| The new pace | 11.5, 12.7 and 10.6 s | 8 to 9 ms; 18 to 19 |
| And a look-up for each due row, with no rest after the first page | 2.9, 3.3 and 2.9 s | 7 to 8 ms; 21 to 27 |

The guess that the pace was the only limit was wrong. A profile showed 70% of the sweeper's samples in reading each due row again, as a scan of one key. The rate is now about 90,000 a second between pauses of the walk, so the cap of 100,000 decides, and 2 s is out of its reach. A higher cap would cost payments more. Lapses beside 90,000 writes a second have been counted only on the simulated clock.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "Procedures":

- An expired hold *lapses* within about a second: the leader calls `ledger.lapse`, which gives its funds back. The leader finds holds by walking through all that are open: about 10,000 a second, and 20 more for each that lapses. So a new one may lapse later, and 200,000 that expire together take about 3 s; `expire` does not wait for that.

From [procedures.md](../docs/procedures.md), "Procedures":

- A sweep makes up to 100,000 calls a second while they leave their rows no longer due, and far fewer otherwise. A refused one is tried again, logged, counted as a failure, and shown in `status`.
