# A take-over met a hole in the archive only after it had loaded everything

Kind: promise. State: fixed.

**Found by** an independent tester (a model) at 150b6967.

**How it showed.** Every node was lost while one upload of a [round](../distant-buckets.md) was slow, so later chunks lay beyond a hole. `restore --take-over` said that it kept all through the last chunk,
copied the state, replayed, and only then failed. Following its advice was refused once more, for want of `--give-up`. Nothing was lost. Release 0.4.0 failed as late, but its rounds were smaller.

**Cause.** The plan took the last listed chunk for the end, and only the replay met the hole.

**Fix.** A take-over first goes through the chunks' names from the newest copy of the state that it may use. At a hole it refuses, and names `--to` and `--give-up` together.

A restore to a time and a rehearsal were at first left out, since the one may end before the hole and the other's cluster may yet fill it. Both are now refused as early.
The one goes by the newest copy that is dated in time, and is refused only if nothing before the hole is dated later. The other is refused if the first chunk beyond the hole is five minutes old.
Refusing every rehearsal at a hole was rejected, as a running cluster has one during most rounds.

**Test.** `TakeOverPastAHoleTest`.

**Cost.** One listing for each thousand chunks, and for each term. A rehearsal still meets a younger hole in the replay, unless that is filled by then. While a cluster works off an old backlog, a rehearsal may be refused for a hole that lasts one round, and must be run again.
