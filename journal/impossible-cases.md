# Cases that no design could get right

**Decided:** nineteen listed bugs became [assumptions](../docs/assumptions.md), each with its two runs and a test of what the manual says. Three more became stated limits of `--no-archive`.
**Still holds:** yes. Nothing else may join them without such a pair of runs, checked by somebody who did not write it.
**Superseded by:** nothing.

## The problem

The README of 0.4.0 listed 38 open bugs. Each had a test that was expected to fail, and half of those tests could never pass.
That hid the bugs that could be fixed, and every round of fixes spent time on the others again. Several of those tries bred new bugs.

An independent reviewer (a model) judged each entry by one question: is there a second run, in which the party that must decide sees exactly the same, and in which the opposite act is required?
For nineteen there was. A node that restarts must vote, or a restart and one death would stop the cluster. A node that was resumed from a snapshot, witness and all, has the same bytes and hears the same messages.

## Designs that would narrow them

| Design | Gains | Why not |
| --- | --- | --- |
| A lease in the archive | Bounds the time for which a replaced cluster goes on | Any longer outage of the bucket would stop settlement |
| Commits wait for an outside witness | Ends the losses from old images and lagging mirrors | Its round trip is in every commit, and nothing commits while it is down |
| Terms from a counter in the archive | No ID is issued twice where the archive answers | There the cluster already stops, outside the archive's `delay` |
| A fresh majority for each current read | Half of the case of the stalled clocks | 22 ms for each read, and no write would ever be seen as Pending |
| Elections need five of seven | One resumed snapshot does no harm | The loss of the largest region would stop the cluster |
| Wider terms | No ID is issued twice on old images of a recovered or restored cluster | It breaks JavaScript's numbers, and leaves the loss itself |
| Old hashes travel with a copy of the state | A fork within one term is seen after every node was rebuilt | It narrows one corner of a case that stays |
| A process for each application | A runaway procedure can be killed | Every call and read would cross a process |
| No `--no-archive` on several machines | Ends the three limits | A first trial would need a bucket or a share. The option is nobody's default |

## The tests

Each expected failure was turned round, so that it asserts the documented outcome exactly: one leader, the same ID, `TOO_OLD`.
If one of them starts to fail, the product has changed in that case, and the page must change with it.

One needed a new limit. On starved machines, a restart of the leader was expected to fail a limit of 3 s on the gap in commits. The manual says "several seconds", and the test now allows 8 s, of the 10 s for which it watches. A reviewer (a model) objected that a doubling would pass, so the median of its 30 seeds must stay under 3.5 s.

## A claim that was false

The manual said that a majority on old images loses commits only if there is no archive. The reviewer imaged three nodes with an archive and the default `delay` of 10 s, committed 20 writes in 2 s, and started them on the images.
They served without the writes, and called the last one Invalid. With 15 s between the writes and the kill, they waited for an operator. The archive can only show what it has received, so the page now says that, and advises signed heads.
