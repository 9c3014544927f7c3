# The ledger's time

**Decided:** a transaction is dated when it gets its ID, and dates never fall. Deadlines stay with the wall clocks.
**Still holds:** yes. [Time](../docs/time.md) describes it.
**Superseded by:** nothing.

## The problem

Release 0.2.0 dated a payment when its run began, by clocks that can be set back. Three known issues came from that:

- A payment that was [held up for seconds](bugs/statement-misses-payments-in-flight.md) could join a span that had been given as final.
- After [a step back](bugs/spans-miss-entries-after-clock-step.md), the records crossed a time twice, and later payments moved the edge of a span.
- A [slow clock at a start](bugs/slow-clock-dates-payments.md) dated payments early, and its repair expired their history.

Four mechanisms made up for the disorder, and none was exact: a margin of 5 s, up to eight runs of a query, a best fit in
archived statements, and a sampling of the log in `restore --to`. All four are gone for what this release dates.

## Options

| Option | Result |
| --- | --- |
| Keep the dates, and cut a span at the first crossing | Tried for 0.2.0, and undone. One payment that is dated a year ahead empties every statement of that year |
| Limit the age of a run's date | Not built. A procedure that is always slow would never get through, and a step back is untouched |
| The later of the clock and the last date | Not enough alone: one jump forward sticks, and all later payments share its date. The embedded store, which has one clock and no operator, does this |
| The same, with a clock that is slow to believe a jump | Chosen |

The objection to dates that never fall had been the jump that sticks. So the ledger's clock steps forward by at most a minute while it runs, and by at
most a week after all nodes were down. A longer step takes an administrator. An idle leader commits a tick each day, so that a quiet week does not look like a jump.

## Choices within it

- **There are two times.** If deadlines and request IDs went by the ledger's time, a cluster that had been down for over a week would refuse every dated request as
  one from the future. They go by the majority's wall clocks, so a wrong ledger time refuses no payment.
- **The leader writes the date into the record in place.** A procedure runs on a follower before the date is known. It leaves seven bytes for a padded varint, which
  the readers of 0.2.0's rows already accept, so no new record format was needed.
- **The latest date is a row.** It is then in every version, checkpoint and backup, and a new leader cannot go below it. Followers make that row from the entry's header.
- **Only a Committed date closes a span.** After a Pending one is undone, the next leader may give an earlier date.
- **Old dates are cut from the start of their period.** Sealed periods never change, so those edges stay too, and a misdated payment spoils only its own period.

## Evidence

- `FinalSpansTest` runs the real ledger and sequencer for 60 seeds, with steps of up to 40 days both ways, pauses, held-up runs, rollbacks and cold starts. It reads every final span again
  at the end, over 300 of them with entries, and checks that adjacent spans list each payment once.
- The simulator steps wall clocks in its random seeds, and checks that dates never fall on any branch of the log. It first caught the planted bug
  `date-ignores-last-leader` at seed 2, and `date-forgotten-at-start` at seed 22.

## What it costs

After a step back, payments get late dates that lie close together, until the clocks catch up. After a long step or stop, statements up to the present stay
provisional until an administrator acts. A statement on an idle cluster commits a tick. The cost in throughput has not been measured.

While a node of 0.2.0 may still lead, dates are not in order, and [no span of time is final](bugs/final-statement-during-the-upgrade.md).

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [time.md](../docs/time.md), "Dates":

- If no later date is Committed by then, the node commits a *tick*: a transaction that changes nothing. An idle leader also commits one each day.
- The embedded store dates by its own clock, however far that steps forward. While the clock is behind the last date, it repeats that date.

From [time.md](../docs/time.md), "When the clocks are wrong":

- With nodes down and the rest at odds, the clocks' time runs on from their last agreement. If they have had none since they started, they go by the slowest clock that is not behind the log, and a deadline within their difference gives `UNAVAILABLE`. So does a payment, if they are over a minute apart. Set the wrong clock, or start another node.
- After a step forward of over 2 s, a node lets no history go for its age until `budget.history_retention` has really elapsed, unless it restarts meanwhile.
