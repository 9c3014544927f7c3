# Two exports of a cycle into one folder gave a cut file, and exit code 0

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A second `export --cycle` began while the first ran. The first reported 200,000 entries, and its file had 500.

**The cause.** The second took the first one's drafts for leftovers and deleted them. The first then renamed the second's drafts. The full export, the backup and the notary each had a lock of their own making, and this newer command had none.

**The fix.** All four take a `WriterLock`, and look at the folder only once they hold it. The full export had read its progress before the lock, so a run could have carried on another's files under its own version. It now compares them under the lock.

**The test.** `OperatorDayIT.aCyclesExportNeverChangesAndHasOnlyWhatItsReaderMayRead`.
