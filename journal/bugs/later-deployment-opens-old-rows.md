# Three more deployments opened old private rows

Kind: security. State: fixed.

**Found by** two independent testers (models), on real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An application took over a table with one harmless row, and so opened the deleted ones | Only an empty table began a new [tenure](../tenures.md) | Each change of the holder does |
| An application of the same name opened the rows of a dropped table | A drop left no mark | A drop ends the tenure too |
| An index was changed into a public one of fewer rows. Read `at` an earlier version, it showed them all | Today's rule guarded the old extractor's entries | The index's rule of that time must agree |

They also found two wrong answers nearby. A jar that had been in `lib` under 0.2.0, and was now listed, had its rows taken for plain ones, so a feed skipped them. A table that has rows in the application's layout now counts as its own.
And the feed of an empty table that a version had left out was refused as mistyped.
A model that read the code then saw that a key's history ended at a page with a hidden change. It now goes on in the next tenure that the caller may read.

**Test.** `OldRowsIT.whoeverTakesOverATablesRowsDoesNotGetItsPast`, `anotherApplicationDoesNotOpenTheRowsOfATableThatWasDropped` and `anEmptyTableThatIsLeftOutIsNoMistypedOne`.
`UpgradesTest.anIndexOfThePastNeedsItsRuleOfThatTime` and `rowsThatAnApplicationWroteBeforeItHadVersionsAreNotTakenForPlainOnes`.

**Cost.** After an application is renamed, or its table is dropped, only admins and auditors read the table's earlier history. A member's read of an old index needs the old jar.
