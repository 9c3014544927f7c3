# Failures that were seen once

**Decided:** none of them counts as a false alarm until it has been run again.
**Still holds:** yes.
**Superseded by:** nothing.

[The testers](testers.md) had left these unexplained. Their records are gone, so a run that holds today does not show what happened then.
I ran them on real nodes at 04e152d9, on six cores of a very busy machine. Each model came from the requests and their Committed replies alone.

## Reproduced and fixed

- [A query's new code answered while its activation was Pending](bugs/pending-code-widens-a-query.md).
- [A new member's name could be revoked](bugs/new-members-name-can-be-revoked.md).
- [One owner's scan with `appended_through` gave `TOO_OLD`](bugs/empty-retired-span-is-too-old.md).

## Explained

| Seen | What I did and saw |
| --- | --- |
| A key's history differed from the feed | I compared 2,259 histories of 415 keys with the writes, through a kill, a stop and a pause. 1,257 lacked deletes of absent keys, and none differed otherwise. After repairs that keep no history they also ended early, with no gap. The manual now says both |
| A backup and a read-only call disagreed on an ID | A call with a result of 8 KB was sent twice under one request ID. The resend got a new ID, and the look-up named the first. That is the manual's rule for long results. I did not provoke a follower's second offer, which that tester blamed |
| `chaos` said that a refused attempt had taken effect | By reading, the checker's excuse is sound: it covers only an ID that is not Committed. But a resend can be told Invalid while the first attempt goes on to commit. The Java client guards against that, and the manual now warns callers over HTTPS. Two more runs of 150 s, on five and three nodes, had no violation |
| With the archive down, a node that returned after `recover` waited for it | It was ready in 6 s, and a write committed after one more loss. [Only a roll call waits for the archive now](bugs/leader-awaits-an-archive-that-is-down.md) |

## Leads that held

| Lead | What I did and saw |
| --- | --- |
| A damaged newest segment stalls a catch-up | A bit was flipped on both sources, and no write followed. The follower took a checkpoint, and was ready in 14 s |
| A volume returns over a new `log/` | The folders were swapped under a stopped and a running follower, with and without its witness. All four times it waited for the only other holder, and nothing was lost. These were renames and not mounts |
| A full disk or a downgrade during a provisional cut | Each was done once, the downgrade to 0.3.0. The node waited for the holder, and nothing was lost |

## Still unexplained

None of these came back.

| Seen | What I did and saw |
| --- | --- |
| 158 reads of balances were flagged under starved leaders | Nodes ran for 0.1 s in every 0.5 or 1.3 s, amid hand-overs. All 32,321 committed and linearizable reads were right, over 16,639 transfers in 18 terms |
| Scans failed for 70 s after kills during a repair | Two or three states were damaged eight times, with 17 kills. All 647 scans that answered were exact. Every failure was `UNAVAILABLE` or a lost connection, for up to 48 s with the restarts. So those were probably errors and not wrong rows |
| Unthrottled rollbacks did not finish in 100 s | The embedded store made 3,744 in 100 s beside three writers, and no call took a second. Each flushes the engine, so a run of many thousands would only have been slow |
| A deposed leader with a slow disk seemed to exit | Eight were deposed with syncs of 0.3 to 8 s. None exited, and none of 1,533 sampled writes was lost |
| A node with a bad sector was not ready in 40 s | It was ready in 6 and 8 s |
| Hand-overs every 1.7 s made 50 calls fail | With 30 of them, all 10,370 puts committed within 0.3 s, as in a control. That load was light |
| Netty reported a leaked buffer in the client | A `chaos` with every buffer tracked reported none |
| [Pending IDs were not told their end](bugs/pending-writes-are-not-told-their-end.md) | `drill grey --pending` on five nodes at 3,000 writes a second committed 529,150, and left none unsettled |

I did not run these again, and they stay unexplained too: the 4,399 violations of 0.1.0, the follower that lagged at 40,000 writes a second, the untraced stalls of the benchmarks,
[the waits of 17 s](bugs/overlapping-faults-stop-commits-for-long.md) and [the backlog under cold rewrites](bugs/cold-rewrites-fall-behind.md). All but the first need quiet machines and the full rate.
