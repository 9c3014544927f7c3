# What the fixes cost

**Decided:** a fix stays even if it is slower. Each [bug's page](bugs/README.md) has its own cost, and this one has the sum.
**Still holds:** yes.
**Superseded by:** nothing.

## Speed

[Performance](../docs/performance.md#on-one-machine) has the method. No fix was timed by itself, and 0.1.0 also lacks the rebuilt write path, so these runs show only that the fixes
together did not give that gain back. They do not cover queries, which a member now runs twice, or rates above 40,000.

| Commit | Excess p99 of each run, ms | Leader's µs | 0.1.0 in turn: excess p99 | Leader's µs |
| --- | --- | --- | --- | --- |
| dea0fbc | 56, 88, 78 | 43, 46, 44 | 1,449, 220, 738 | 56, 55, 58 |
| 7b7273e | 22, 17, 17 | 44, 42, 42 | 891, 1,270, 773 | 61, 57, 55 |

The host withheld far more processor time during the first set, so the two rows say nothing about each other. A whole run took about 12 s longer than one of 0.1.0, outside the measured part. This release checks more at its end; whether that is all of it was not traced.

## Availability

- A node waits, where it used to go on, if its folder is a copy, if its newest log file is missing, or if it is a lone voter whose other nodes are silent.
- Deadlines are refused after a start until a majority's clocks have been heard.
- A conflict is answered one commit later, and a new client's first call may wait 1 s.
- Nothing retires past a hole in the archive's log.

## Formats

No version has changed since 9bd4e92, and older folders open as they are. The vote, a position, the entry after a recovery and the founding permit have optional new parts. New files are
`flushed`, `revoked`, `pins`, `restored`, `log/newest-N` and `log/born-N`, and two in an embedded store's folder. [Formats](../docs/formats.md) describes the nodes' files.
