# Lost races: run the losers again together, on an executor

**Decided:** losers run again in a row on an executor, with what they read reserved.
**Still holds:** that, and validating point reads by value.
**Superseded by:** [the retry storm](retry-storm.md), for who waits where and is woken when, and [long holds](bugs/slow-procedure-starves.md) for slow calls.

**Problem.** Optimistic transactions on a hot key mostly lose, and retrying them makes it worse.
Procedures must never report a conflict or starve, and the thread that orders them also sends
heartbeats, so it cannot be lent to user code.

Most of the answer is not to race: a transfer is four adds and a put, and reads nothing. This page
is about the transactions that do read what they write.

## Candidates

All four are in commit `f4872ce`, chosen by `-Dtidemark.lostRaces`.

| Name | A loser |
| --- | --- |
| `abort` | Goes back to an executor by itself, and tries its luck again |
| `queue` | Waits in line for its key. The first in line reserves what it read and runs again |
| `head` | Runs again at the head, on the sequencer's own thread |
| `shared` | Reserves what it read. All who lost on one key run again in a row on an executor, each seeing the writes of those before it |

## Measurement

`RaceBench 90000 5 10000` and `RaceBench 90000 50 0` (see [window.md](window.md) for how to run
them): 90,000 requests a second, open loop, through four executors and the sequencer, on RocksDB
with 500,000 accounts, ZGC, 8 s after 5 s of warm-up. Times are in ms, from a request's scheduled
start to its ID. *Hot* requests read and rewrite one 1.3 KB value. The *wide* one comes once a
second, and reads and rewrites the 10,000 busiest balances. *Bystanders* are transfers, with 2%
rewrites of other values.

One run each, on a 32-core machine whose load average was 27 to 50 from other work. Differences
under a factor of two mean little.

| 5% hot, with wide | Hot p50 / p99 | Wide p50 / max | Bystander p50 / p99 | Never answered | Longest step |
| --- | --- | --- | --- | --- | --- |
| `abort` | 5,958 / 10,547 | 5,665 / 9,161 | 169 / 429 | 29,671 | 11 |
| `queue` | none finished | 93 / 214 | 48 / 865 | 227,096 | 16,147 |
| `head` | 0.94 / 22 | 43 / 63 | 0.91 / 22 | 0 | 37 |
| **`shared`** | 0.71 / 9.7 | 35 / 39 | 0.51 / 14 | 0 | 26 |

| 50% hot | Hot p50 / p99 | Bystander p50 / p99 | Never answered | Longest step |
| --- | --- | --- | --- | --- |
| `abort` | none finished | 1,460 / 7,279 | 694,798 | 1,435 |
| `queue` | stopped after 40 s | | | |
| `head` | 0.45 / 7.1 | 0.40 / 5.8 | 0 | 15 |
| **`shared`** | 0.79 / 9.6 | 0.47 / 5.5 | 0 | 17 |

## Why `shared` won

`abort` and `queue` get one update of a key for each trip to an executor and back, which is less
than the 4,500 a second offered. `head` and `shared` get as many as have lost. `head` is the quicker
of the two on a very hot key, as it saves the trip. But it runs user code and disk reads on the
sequencer's thread, where one slow procedure stops heartbeats, and with the wide transaction it
made everyone wait, not only those who shared a key. `shared` costs about 0.3 ms for that safety.

Point reads by procedures are validated by value rather than by version. That is what lets a run
depend on a write that has no ID yet: if the prediction is wrong, it is just another stale read.

## What the losers taught

The `queue` figures are worse than the idea deserves: that candidate validated its whole line again
at every turn, so once it fell behind its cost grew with the square. But `shared` validates its
waiters in the same way, and would have met the same 16 s step under a large enough overload. The
line for one rerun is now bounded at 10,000 (`db6ea1c`), and newcomers past that are refused.

## What is left

A wide transaction that *reads* busy keys holds up their writers for as long as its rerun takes,
which is the bystanders' p99 above. The ledger's netting uses adds, and reserves nothing. A rerun
that takes over 250 ms loses its reservation, so a procedure that slow cannot finish on keys that
keep changing, and is refused. The other choice was to let it stop everyone else.

## Two busy keys

`bench kv` on five machines fell from 37,000 to 3,000 a second, with the core thread doing nothing but
validate waiters. A transaction that had lost three times reserved whole tables, on the theory that it
read something new each time. But one that reads two busy keys loses to *older* transactions just as
often, and each such reservation parked every other writer. Tables are now reserved only after a loss
on a key that the run before did not read (e5b0c66). The same load then commits 20,200 a second, with
the core thread a third busy.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "Lost races":

- A call whose reads have changed joins a line for the key or range that it lost on. The lines take turns, so a long one delays no other. The call then runs again with what it read *reserved*: only transactions that would write there wait. Calls that share keys run in a row, each seeing the writes before it. So a call nearly always runs twice at most.
- More calls in flight mean longer waits for their callers, but no fewer commits. When the leader gets crowded, the identities that lose most often [wait in their own queues](../docs/limits.md#sharing-a-node), and others go on.
- A call that asks for the `version()` of a row written just ahead of it, or hashes or compares that row, waits for that ID. Such calls go one at a time, which is far slower.
- One that writes a setting ends its row, and the calls behind it begin the next.
- One that keeps reading new keys reserves whole tables after three defeats.
- A row begins no further call after 2 ms, or after up to 12 ms on a machine whose threads wait for a core.
- One that takes over 5 ms runs alone. If its procedure usually takes under 1 ms, it must take over 50. After 250 ms its reservation lapses.
- One whose last run took over 250 ms keeps its reservation up to the time limit, and the writers of what it read wait that long. So split it, or use adds in place of reads. An identity gets that for a tenth of the time, and all together for half, after a first 2 s. It ends early if others' writes meanwhile take half of the window's memory. A call that only reads never gets it: make that a query. A slow call that goes without and loses again gets `OVERLOADED`. So does one whose procedure has four such runs under way. The embedded store has neither limit.
- One that has lost eight reruns, and has been losing for longer than the time limit, gets `OVERLOADED`. That happens if a deadline that it tests passes during every run.
- If one does not return, it and the calls in a row with it get `UNAVAILABLE` a second after the time limit. In an embedded store, so does a row whose virtual thread gets no carrier, 15 seconds after the limit or later.
- When waiters fill a quarter as much memory as the [window](../docs/limits.md#store-and-history) may, newcomers to long lines get `OVERLOADED`. At half, all newcomers do.
- A counter's overflow is a decline's reason only if there is no other, so that it tells nothing about a counter that the caller cannot afford to fill.
