# A stopped `backup --at` could not be resumed after a minute

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** `--resume` gave `TOO_OLD` after 90 s, where the manual promises ten minutes.

**Cause.** The node kept the view, but nothing renewed the hold on its version. It also kept only the last interrupted backup.

**Fix.** `BackupViews` renews the hold until ten minutes after the last use, which also covers a client that stalls. It keeps four interrupted backups.

**Test.** `BackupViewsTest`.

**Cost.** Up to four old versions are held, for ten minutes each.
