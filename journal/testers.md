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
