# What testers are given

**Decided:** each new tester gets the manual, the promises drawn from it, the known bugs and the earlier testers' leads, and nothing of the authors' view of what is safe.
**Still holds:** yes.
**Superseded by:** nothing.

All testers so far were models that had not written the code. They show a find on unchanged programs, repeat it, and show that it passes with the trigger left out.

## Promises

[Guarantees](../docs/guarantees.md) has the main ones. Testers drew these from the rest of the manual at b58e6aa: [the core](promises/core.md), [the clients](promises/clients.md) and [the operator's tools](promises/operator.md).

## Finds

Each has its page under [bugs](bugs/README.md).

| Commit | Core | Clients | Operator's tools |
| --- | --- | --- | --- |
| 9bd4e92 | 5 | 14 | 11 |
| b58e6aa | 8 | 13 | 8 |
| Just before 7b7273e, aimed at the fixes | 2 | 3 | Not tested |

## Leads that nobody has tried

- A restore for a rehearsal, beside another archive, cannot read retired rows, and `status` does not say so.
- 0.1.0, started on an upgraded folder, dies with a stack trace. The folder stays usable.
- The import may refuse a whole-number balance that a cell such as `12 Elm St` follows.
- Seen once each, on an overloaded machine: backups that took over 25 s under faults, and a benchmark that took 23 s to open its accounts where 7 is usual.

## What no tester has exercised

Nobody has tried to break the fixes to the archive's checks, to repairs and to full disks. Nor has a tester run high rates, rollbacks of more than 40,000 versions, `replace` on seven nodes, drift of monotonic clocks, S3, the archive's `retention`, `sys.forget` and `cert rotate`.
Data many times larger than memory, and growth over hours, were not run again either.
