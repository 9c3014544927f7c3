# A rehearsal took real payments

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A bank's client listed production and the recovery site. While a restore was rehearsed there, 19 of 20 payments went to the rehearsal and were reported Committed.

**Cause.** The client preferred the highest incarnation that answered, and the rehearsal served members.

**Fix.** [A rehearsal is marked, serves no bank, and no client moves to it.](../rehearsals.md)

**Tests.** `RehearsalGuardTest` and `RehearsalIT`.

**Cost.** A bank cannot try its own program against a rehearsal, and a client of 0.4.0 cannot reach one.
