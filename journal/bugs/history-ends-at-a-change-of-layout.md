# A key's history came back empty once its table had another layout

Kind: wrong answer. State: fixed.

**Found by** a model testing the core, at e81c006.

**How it showed.** A key was put twice and deleted, and an upgrade changed the empty table from `SMALL` to `LARGE`. The history at a pinned version then had no changes, while a get at that version still gave the row.

**Cause.** Each layout is stored apart. Gets and scans used the layout of the version that they read, and history and index reads the latest.

**Fix.** All four now take the table from one place. The history of a declared table also merges in what its other layouts have of the key, if the key is gone there.

**Not taken.** Ending the page at the change of layout. Every key of a new application would then have an empty last page.

**Test.** `UpgradesTest.aKeysHistoryOutlastsAChangeOfLayout`, seen to fail without the fix. The index read was mended by reading, and has no test.

**Cost.** Up to three more look-ups for a page of a declared table's history.
