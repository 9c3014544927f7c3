# One estimate of the wait decides who leads

**Decided:** a leader compares what banks would wait under it and under its best successor: the distance, plus a tenth of whatever delay a move would cure. Loads, and pauses like those that most hosts have, cure nothing.
**Still holds:** yes.
**Superseded by:** nothing. It replaces the rules of [slow leaders](slow-leaders.md), [steady leaders](steady-leaders.md) and [going round a slow node](going-round-slow-nodes.md). Commit `df288d4f` still has them.

## The problem

Five rules moved the lead: for pauses, a shaky host, the engine or disk, the link, and the distance. Each had its own marks and excuses, and only the last knew what a far region costs.
On seven machines the lead [went 89 ms away and came back 2 s later](bugs/lead-moves-with-no-fault.md), with no fault.

## The estimate

| Part | How it is measured | Why so |
| --- | --- | --- |
| Distance | The round trips to the nearest majority, as before | It also orders elections |
| Pauses | A debt, which grows while the process is paused and shrinks while it runs. One pause counts for 100 ms at most, and the delay follows the debt at a third of real time | A host that withholds under half leaves no debt, and is left to the next row. A spell must last 0.6 s, however deep it is |
| Pauses that go on | 200 ms of distance times the share by which the leader is paused more than the other member was in its worst spell. The gain must last 4 s | A bad host stays bad for many minutes, and holds up packets too. Hosts that all stall have bad worst spells, and so gain nothing |
| Disk, engine | A sixteenth of the time for which the disk has lagged, or the engine has been behind and taken nothing for a second | Followers' disks and the window hide both for a while. An engine that moves has only been offered too much |
| Link | A second, and the time for which the [collapse](collapsed-links.md) has lasted | Each moment adds to a backlog that must leave by that link |
| Less the price of a move | 200 ms | |
| Less what passes | Twice the time beyond an eighth that the middle follower lost in its worst four seconds. That fades over ten minutes | The next leader's host will do the same, and then stop |
| Nothing, if it follows the lead | Most followers are slow, or the cause is the engine and one more is behind | |

The best successor is chosen first, by the operator's wish, then by whether it is slow, then by distance. Only then is the move weighed.
All of it rests on what 0.5.0 already sends, so no message changed.

**A distance counts ten times,** as a delay lasts for seconds and a place is kept for minutes. The next region on the reference links so takes 0.6 s more of starvation than a neighbour.

**The lead no longer comes back from the centre to the east under load.** The distances are 60 and 40 ms, but they leave out the far banks. With half of the banks in the east, the mean floors are 42 and 41 ms, so the return cost a pause and gained nothing.
From the west it is 92, and the lead returns. A gain must be three eighths, which parts those cases. An idle cluster takes 15% as before, since the move is then free, and that is how a new cluster finds its largest region.

## Figures

`NoisyHostsTest` has every host withhold a tenth to a half of the time, and another share about each minute. It does so in spells of 5 ms to 3 s, which are 50 to 90% deep, and made of pauses of 2 to 150 ms.

| In the simulator | Before | Now |
| --- | --- | --- |
| Moves in ten minutes, seven voters | 24 to 27, on 6 seeds | 0 on all 40 seeds |
| The same with three | Not run | 0 on all 40 |
| Moves in the minute before that, when the noise begins after calm | Counted above | One on 26 of the 80 seeds, and never two |
| A leader is then starved for good: the time until it leaves, with seven voters | Not run | 3.9 to 11.5 s, with a median of 7. Always one move |
| The same beside calm hosts | 0.2 s, and the hand-over | 0.6 s, and the hand-over |

Three real nodes shared four cores at 500 writes a second, while signals froze each in such spells, of up to 2 s, for 90 s. These are single runs on a busy machine.

| | 0.5.0 | Now |
| --- | --- | --- |
| Moves under that noise | 3 | 0 |
| Excess p99 there, ms | 462 | 325 |
| A starved leader: moves; excess p99, ms; longest wait, s | 1; 703; 1.5 | 1; 780; 1.8 |

## A host that stays bad

**The first version, `e744a8b3`, never left a host that withheld under half of the time. That was wrong.** I had modelled hosts that all stall alike, and had deleted the rule for a shaky leader with its test.
On seven machines most hosts were calm, and one to three withheld 15 to 55% for 5 to 30 minutes. One withheld half of the leader's time while its neighbours lost 1%, and the lead stayed.
The excess at 90,000 a second went from 10; 42 ms to 121; 1,117. Release 0.5.0 left that machine within a second, and never moved again.

So a lasting share of pauses now counts as distance. In the simulator, with other hosts at 0.01 and three seeds for each cell, the lead moves once or not at all:

| The leader's paused share | 0.05 | 0.1 | 0.2 | 0.35 |
| --- | --- | --- | --- | --- |
| It goes to a neighbour after, s | Stays | 9 to 13 | 6 to 7 | 5 to 6 |
| If both neighbours had a spell 90 s earlier, it goes to the next region after, s | Stays | Stays | 13 to 22 | 7 to 9 |

Hosts that all stall still had no move in ten minutes, on 20 seeds with seven voters and 20 with three. The other figures on this page are from before this change.

## What it costs

- A starved leader stays three times as long beside calm hosts, and for seconds beside rough ones. Nothing tells a starvation from a bad spell except how long it lasts.
- A paused share under about 0.08 keeps the lead, and that is a host which withholds up to 30%. It costs banks 10 to 15 ms, mostly in late packets, which the estimate does not measure.
- An engine that is slow but takes something every second keeps the lead.
- With one voter in each region, a load that fills the links moves the lead once. The leader cannot tell it from a narrow link of its own without trying another.
- The product has about 270 more lines. `LeaderTransfer` lost 50, but the estimate, and [the rule for a leader that cannot commit](bugs/leader-answers-but-cannot-commit.md), took more than the old rules had.

## Options and wrong guesses

| Option | Outcome |
| --- | --- |
| Add up the banks' loss over time, and move when it passes a price | Ruled out by arithmetic. A price that lets a starved leader go within a second is reached by a gain of 24 ms in two seconds |
| Go by the measured wait of proposals | An overload raises it just the same, and an idle cluster shows nothing |
| A true floor, from each member's round trips to all others | It needs a new field, and ranks the centre just above a starved leader's own neighbours |
| Take the worst follower as the measure of the hosts | One starved follower would excuse the next starved leader for minutes |
| The middle follower alone | Built first. When noise began, one seed of six moved twice in 2 s, as nobody had a history yet. Now a member that is passed over and has been paused counts as proof of rough hosts |
| Weigh every follower, and take the best of those that are worth a move | Built first. A drained neighbour was worth it sooner than a fit member in the next region. And a leader whose own load lengthened its round trips left for another region, which its neighbours' distances would have shown to be pointless |
| Tell a full link from a narrow one by whether the rate has fallen since no queue stood | Built and removed. A link that was narrow before the load came never shows a fall |
| Excuse a leader with no neighbour until its links have once been clear | Built and removed. An overloaded leader sheds writes, which clears them for a moment, and the lead moved again after 20 s. They must now have been clear for most of the time |
