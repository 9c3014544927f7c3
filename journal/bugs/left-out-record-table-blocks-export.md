# A record table that a new version left out stopped `export` for good

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** Once any period had retired, `export` ended `TOO_OLD`, and `archive check` called sound periods gone.

**Cause.** The feed refuses a mistyped table under an application's prefix, and tested that by scanning for one row. A scan of a record table from its start is `TOO_OLD` once rows have retired.
With no rows at all, the table was called unknown.

**Fix.** A name that the catalog knows as a record table is no mistake, and is not scanned.

**Test.** `ApplicationUpgradeIT.aRecordTableThatAVersionLeftOutStillHasItsFeed`, which got "there is no table diary.notes" before. It takes the case without rows, which needs no archive.

**Cost.** None.
