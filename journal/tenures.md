# A row means what was declared when it was written

**Decided:** each change of an application's version leaves marks in `sys.tenures`, and whoever reads old rows goes by them.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Testers found six bugs with one cause. Feeds, events, histories, totals and reads `at` a version all took a table's meaning from the newest catalog.
So a deployment [opened private rows and turned raw writes into events](bugs/plain-rows-take-an-applications-rule.md), and a removal
[made feeds skip](bugs/feed-skips-a-removed-application.md) and [totals come out short](bugs/removed-application-loses-its-totals.md).

## The options

None was timed, as none touches a write.

| Option | Verdict |
| --- | --- |
| Open the catalog at each row's own version | A feed reaches back through the archive, far beyond the history that a snapshot can open. It would also bring back rules that an administrator has since narrowed on purpose |
| Use the version of the table's row in `sys.tables` | Every activation writes that row again, so it shows the last change and not the first |
| Add a word to that row | Release 0.3.0 reads every further word as an index, so a rolling upgrade could not go back |
| Marks in a table of their own | Kept. Release 0.3.0 sees only one more system table |

## The marks

A transaction does not know its own ID, but a row has the version of the transaction that wrote it. So a mark is written once, by the change itself, and its version is the moment.

| Key | Says |
| --- | --- |
| `begun/TABLE/NUMBER` | The rows so far were plain, or were those of another application, which it names, or have been dropped |
| `left/TABLE` | Which version was the last to declare it |
| `silenced/TABLE/NUMBER` | Which version made events of it, when the next made none |
| `unmarked/APPLICATION` | When a release that writes no marks last changed the application. If the deployment has a later version than this mark, that version is the moment |
| `checked/APPLICATION` | That version's indexes have been held against its rows |

Within one application's time, its newest rule still decides who reads a row, and grants go by the newest state. Narrowing a rule must hide old rows too.

A first draft loaded the former version's code with the catalog. That would have run a removed application's constructor at every start, so the code is now loaded only when a row needs it.

## What a tester broke

The first version, f1f50a51, kept only a table's latest `begun` mark. A table that moved to another application and back then hid its first application's own rows and events, so every mark is now kept.
It also took a table that 0.3.0 had given up, which has no `left` mark, for the next application's own. Such rows are now hidden unless the cluster has only ever had one application.

## What is left

A leader of 0.3.0 writes no marks, so nothing should be deployed during the upgrade.
