# Versions of applications: the log decides

**Decided:** an application's active version is a settings row. Indexes are checked or built by ordinary transactions before the row changes.
**Still holds:** yes, but the jars are now [in the state](jars-and-addresses.md) too.
**Superseded by:** nothing.

## The problem

The rules were those of whichever jar the leader had been started with. In the manual's own upgrade
they switched back and forth with the leadership, and nothing recorded which had run. A changed
extractor committed wrong sums in silence, an added index took its table offline, a member could plant
rows in a table that a later jar declared, and copying a jar over a running node's broke the node.

## Choices

None of these was a close call, so the alternatives were reasoned about and not built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How does a run learn the version? | A settings row, whose ID keys a cache of catalogs | A new kind of log entry | Settings already make every earlier run stale with one comparison, and rows already roll back and travel in checkpoints and backups |
| Who has which jar? | Each node tells the others, ten times a second | A row for each node | It matters only while fresh. A leader can only ever find its own jar unanimous, so stale news cannot start an upgrade to a wrong one |
| When does an upgrade begin? | When the unanimous jar *changes* | Whenever it differs from the active one | Otherwise an operator's way back would be undone at once |
| Who covers writes during a build? | The old version's writers, with the new extractor | Marking rows dirty, for the builder to revisit | A builder may never catch up with a busy table |
| Where is the progress? | In the store | In the leader's memory | A large table would start again at each election |
| Is an index that has the same name rebuilt? | Only if a check finds a difference | Always | Most upgrades change no index, and a check writes no entries |

A rebuilt index lies beside the old one, as `TABLE/INDEX#N`, and `sys.tables` says which one a version
of the store uses. So an audit that was pinned before the switch reads the old index, and one from
before an index existed gets an error rather than no rows.

The new extractor runs inside the old version's writes, before anybody has decided to trust it. If it
throws, the write succeeds and leaves an objection, which ends the upgrade. The same objection says
that two extractors disagreed on a row which the check had already passed.

## The embedded store

It has no jars to hash, and checking every index at every opening would make opening as slow as the
store is large. Its version is a hash of the declarations and of the checksums in the jars on the class
path. Hashing only the extractor's own class would miss a change in a helper.

## How it is tested

`UpgradesTest` interleaves upgrades, writes and rollbacks at random in one store. The simulator's
`ApplicationUpgradeTest` runs the real deployer through restarts in turn, with leaders cut off and
killed, for twelve seeds. The random search over seeds does not include upgrades.

## What is left

An upgrade makes every transaction in flight run again, three or four times over its course. A table
with an index on 0.1.0 has no known version, so its application waits for one check after the upgrade.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [procedures.md](../docs/procedures.md), "Upgrades":

- Jars are part of the state, whether they were deployed or listed. So they reach a new node, a backup and the archive, and each node checks them against their hashes. The state keeps the versions in use and the last 16, of up to 48 MiB each. A larger one can only be listed, and is in no backup. A restored cluster that no longer lists a listed jar holds it, and runs it after `app activate`.
- A node that lacks the active version passes calls on, and answers `UNAVAILABLE` for reads of its tables. Activations are changes to `sys.set.applications`. While one is Pending, a member's call, current query or current read of an index of that application gets `UNAVAILABLE`, and can be sent again.
- A version also covers the listed libraries, but a change of those alone undoes no `app deploy`, `activate` or `remove`. A jar that you add to Tidemark's `lib` counts as listed, except that a library there is visible only to the jars that name its classes. List a library that is found by reflection.
