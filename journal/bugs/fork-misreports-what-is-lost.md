# After a fork, a lost ID was called Invalid, and a kept one was listed as lost

Kind: wrong answer. State: fixed. No release had it.

**Found by** the simulator's [random disasters](../floors.md).

**The lost ID.** Both branches had a term 2. The kept one began at 2.6, and the other had committed 2.5. After `recover`, 2.5 was Invalid, because only IDs that sort after a kept term's end counted as lost.
Now an ID before the start of a term is lost too, if the recovery left that term in doubt.

**The kept ID.** A floor that showed a fork stays marked, since the hash that showed it may leave memory. But a node took every marked floor with no hash in memory for the other side's, also its own.
So `status` said that no node held a commit which one did hold, and `recover` wanted it named. A node now draws that conclusion only if no other floor contradicts its log.

**Tests.** `ReissuedIdsTest.anIdFromTheOtherElectionOfATermIsLostThoughThatTermBeganLaterHere`. Every disaster checks that no lost head is Invalid, and that `recover` lists only what it loses.

**Cost.** None.
