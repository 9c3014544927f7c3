# A failover put an older jar into service

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of release 0.5.0.

**How it showed.** A voter listed version 2 in its configuration, and its standby still listed version 1. After a planned `failover`, version 1 was active, and nothing said so. By reading, a standby that listed no jar would have stopped the application.

**Cause.** An upgrade began whenever all voters listed the same version, and it was not the last on which they had agreed. That also becomes true when the voters change and no listing does.

**Fix.** `Listings` keeps in the state what each voter listed at the last agreement, or when it joined. A new agreement begins an upgrade only if one of the present voters has changed its listing. Otherwise it is only noted.
The row is in `sys.tenures`, under a prefix that release 0.5.0 passes over. It names the agreement to which it belongs, so one that a leader of 0.5.0 has outdated is known.

| Other option | Why not |
| --- | --- |
| Never return to a version that was active before | Listing the old jar again is a way back. And a standby may list a jar that was never active, or none |
| Wait for the standbys' listings too | A standby that is down would hold up every upgrade |
| Compare the jars' dates | A jar need not have any |

**Test.** `UpgradesTest.aChangeOfVotersLeavesTheActiveVersion`.

**Cost.** One more transaction for each application when the voters change. A standby's newer jar does not become active by a failover either, since nothing shows that it is newer.

**What is left.** Until a leader of 0.6.0 has made the first note, the former rule holds. So a failover from a voter of 0.5.0 can still activate the standby's jar. Heeding no listing without a note would ignore a jar that is changed together with the release.

**Failed try.** The first note at first took every voter to have listed the agreed version. A tester showed that one which had joined under 0.5.0 then seemed to have changed its listing. The first note now waits until all voters are heard, and is what they say.
