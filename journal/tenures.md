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

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [procedures.md](../docs/procedures.md), "Queries":

- A query at an earlier ID runs the version that was active then, and in any view a member must also be allowed to ask it in the newest committed state. A former version is `FORBIDDEN` to a member if it reads a row that the rules have since hidden from that member, and for a member it may find no `recordIndex` or `retiredRecord`. In a call, a look-up in `tx.rights()` that a Pending write has changed gives `UNAVAILABLE`.

From [procedures.md](../docs/procedures.md), "Upgrades":

- What happens when a new version does each of these:
- *Adds, changes or drops an index:* It is built first, while the old version goes on, or deleted afterwards. A member who reads it `at` an earlier version needs that version's rule too. Only admins and auditors can so read a dropped one.
- *Leaves out a table, or is removed:* Nobody can write the table, and only admins and auditors read it. A member's feed that names it stops with `FORBIDDEN` before its next row, and can go on from there once a version declares it again. So does a member's feed of all tables, before a row that the member could read until then.
- *Leaves out a type of event:* A reader that has yet to get such an event stops before it with `NOT_FOUND`, which names the cursor that passes over it. To end a type without stopping anybody, keep it with a `shownBy` that leaves out every write. If the node no longer has the earlier version's jar, each row of its tables without events counts as such an event..
- *Changes a layout, other than from `APPEND` to `RECORD`:* Refused, unless the table is empty.
- *Declares a plain table that has rows:* Refused.
- *Declares a plain table that is empty:* Its earlier rows make no events, and only their owners read them. While its indexes are built, writes to it are `UNAVAILABLE`.
- *Declares another application's table:* It takes over the rows that are there. Only admins and auditors read the table's past, which makes no events. The same holds for a table that was dropped.
- *Has an extractor that throws on a row:* Refused.
- The leader checks each index against its rows about once a day, and builds a wrong one anew.
