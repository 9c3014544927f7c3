# A leader that answered but could not commit stopped all banks

Kind: stall. State: fixed.

## Who found it

It was a documented limit of 0.5.0. Playing more faults in the simulator found two that never ended.

## How it showed

Each figure is the longest time in which no write through a follower was committed promptly, in the simulator with 3, 5 and 7 voters. Promptly means within 1 s for 0.5.0, and for the last column too, except where it says 2 s.

| The leader's fault | 0.5.0, s | Now, s |
| --- | --- | --- |
| Its entries are lost, or nine in ten of them, or all that leave its region | 10.4 to 10.7 | 1.8 to 2.2 |
| They trickle out | 10 to over 24 | 1.0 to 2.8 |
| Proposals trickle in | 16, and no end with three voters | 1.0 to 1.2 |
| Answers reach it 450 ms late | No end, unless it happens to step down | 0.8 to 2.0 |
| Half of all its messages are lost | 3 to 16 | Up to 2.9 within 2 s. Within 1 s, three runs of 36 had 3.4 to 4.9 |
| It hears nothing | 1.0 to 1.2 | The same |
| Its disk hangs or is full, or its engine is stuck, and the window is tiny | The same rule | 1.3 to 2.0 |

Three real nodes took 500 writes a second, with faults of 12 s. These are single runs, and the figure is the gap in commits.

| | 0.5.0, s | Now, s |
| --- | --- | --- |
| Answers come 370 ms later, on round trips of 80 and 90 ms | 10.6, and the lead never moved | 1.0 |
| The leader can send 25 kB a second | 3.1 | 2.0 |
| Each of its syncs takes 12 s | 0.3 | 0.4 |
| Its links lose 30% of their packets | 0.2 | 0.2 |

## The cause

- A leader waited 10 or 20 s before it stepped down, because it could not tell its own fault from followers that hang or catch up, for which no other leader is a cure.
- A lease lasts 400 ms, but a leader stepped down only after 600 ms with no answer. Between the two it led, and could take no write.
- A follower said that its proposals queue only if the leader went on answering others, and a leader with no neighbour ignored that.

## The fix

`CommitStall` has a leader step down after 1.4 s if a majority *without it* answers, has synced what it got, and still lacks an entry that was sent. A large entry is allowed its time at 4 Mbit/s.
It does the same after 1.4 s with no lease. Followers that hold a tail which has not moved for a second stand aside, so that the lead leaves a region that is cut off.
A leader with no neighbour now judges its link by all followers.

A trickle counts as nothing once the backlog would take 20 s, or 1.4 s if writes are paused for a hand-over. While a neighbour keeps up it is given 5 s, since full links between regions follow the lead, and a leader must be able to run 60,000 versions ahead.

## The test

`StuckLeaderTest`. Two tests in `ElectionTest` had required a leader to keep the lead through 12 and 15 s of a trickle. One is gone, and the other now has a bare majority, where stepping down cures nothing.
The test that an isolated leader steps down now allows 1 s and not 3, or the rule for leases would have passed it too.

## What it cost

A backlog that used to drain in up to 20 s now turns Invalid, and is sent again. The goal of 1 s is missed: the election alone takes half of that.
A leader of under 10 s is still excused a link that is only slow. One with no majority besides itself still waits 10 s.

## Failed tries and wrong guesses

- "The neighbours keep up" first meant that they held the whole log. But a leader holds entries back from them while the majority has no room, so it took a narrow link out of its region for its own. It now means that they have what was sent.
- Progress was first counted from the watermark. A successor that fed a follower from far below it then stepped down.
- A follower whose engine was behind could at first never succeed a leader with a dead link, so under an overload nobody could. It now counts as 2 s worse.
- One sample of the rate set off the rule for trickles under a plain overload. It must now hold for a second.
