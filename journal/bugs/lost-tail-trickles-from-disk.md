# A follower that had lost a long tail got it back at one message a second

Kind: crash or hang. State: fixed.

**Found by** simulator seed 50659811, one of a million run at 9f53f23e. It still failed at 9bd4e92.

**How it showed.** `PROGRESS`: three of seven nodes were 80 entries behind 30 s after every fault had healed.
Commits went on, but those nodes could not give the final status of the newest IDs.

**Cause.** The entries were lost, had left the leader's memory, and no more writes came. A follower reports a gap only
when it holds a later entry, so the leader could not tell this from a slow link. It sent one rationed repeat from disk for
each timeout. Each one moved the follower's log, which reset the timer that would have made the leader start over.
`Inflights` knew which messages were repeats only for those from memory, and used that only for a follower with a gap.

**Fix.** A repeat from disk counts as a copy of the messages that it overlaps. A follower that has moved only by
repeats for the longest timeout, 8 s, starts over whether or not it reports a gap.

**Test.** `ReplicationTest.aLongLostTailIsSentAgainThoughNoMoreWritesCome`. Without the fix the case with no entries in
memory is still behind after 20 s. The seed passed with the fix alone.
But any change to the protocol deals a seed anew, so only the scenario keeps the story.

**Cost.** A link so slow that every message needs a repeat now starts over every 8 s.
`aLinkThatTakesSecondsForEachEntryIsNotChokedBySecondCopies` holds with its bound unchanged.

**Wrong turns.** The first two scenarios passed without the fix. They dropped every message for a while, repeats too, so the
leader had started over before the link healed. The story needs the first copies lost and the repeats delivered. A probe with the newest
message, as TCP sends, would make the follower report its gap sooner. It was not tried, as it is one more message on a link that may be choked.
