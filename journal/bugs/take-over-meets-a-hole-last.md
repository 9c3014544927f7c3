# A take-over met a hole in the archive only after it had loaded everything

Kind: promise. State: fixed.

**Found by** an independent tester (a model) at 150b6967.

**How it showed.** Every node was lost while one upload of a [round](../distant-buckets.md) was slow, so later chunks lay beyond a hole. `restore --take-over` said that it kept all through the last chunk,
copied the state, replayed, and only then failed. Following its advice was refused once more, for want of `--give-up`. Nothing was lost. Release 0.4.0 failed as late, but its rounds were smaller.

**Cause.** The plan took the last listed chunk for the end, and only the replay met the hole.

**Fix.** A take-over first goes through the chunks' names from the newest copy of the state that it may use. At a hole it refuses, and names `--to` and `--give-up` together.

**Test.** `TakeOverPastAHoleTest`.

**Cost.** One listing for each thousand chunks, and for each term. A restore to a time may end before the hole, and a rehearsal's cluster may yet fill it, so those two still find a hole only in the replay.
