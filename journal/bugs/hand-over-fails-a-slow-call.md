# A planned hand-over gave `UNKNOWN` for a slow call

Kind: promise. State: fixed.

**Found by** a model testing the core on real nodes at e81c006, after another had seen it once.

**How it showed.** A call of 3 s without a request ID was sent to a follower, and run by the leader. Another write committed, and `transfer-leader` followed. The call got `UNKNOWN`, though it never had an ID.

**Cause.** The old leader returned a run or rerun only when that ended, and the follower waits 1.5 s for it.

**Fix.** Both are returned as soon as the term is over. The proposer refuses a write that is confined to that term while it still runs, and drops the run. The sequencer refuses the calls of its reruns when it closes.

**Test.** `HandOverTest.callsThatTheOldLeaderIsStillRunningGoToTheNewOne`. Each of its two cases was seen to fail without its half of the fix.

**Cost.** None. The dropped run still keeps its executor until it ends.

**Wrong guesses.** Returning all unanswered delegated writes when the term closes would be unsafe: one may have its ID, with the answer still on its way through the leader's own proposer.
The first test of a scanning call passed without the fix, since with no later write in the term, the log proves the call absent.
