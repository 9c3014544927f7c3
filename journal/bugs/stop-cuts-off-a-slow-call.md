# A planned stop cut off the calls that the node had taken

Kind: promise. State: fixed.

**Found by** a model testing hand-overs on real nodes.

**How it showed.** A slow call was sent to the leader, which then got `SIGTERM`. The connection closed, and the caller could not tell whether the call had run.

**Cause.** The node handed over, and then closed its client port with 100 ms of grace. Calls that came through other nodes went on to the new leader, but nobody waited for its own.

**Fix.** After the hand-over, a stopping node refuses new writes, tells its sessions to go elsewhere, and closes its operations port, so that it is no longer ready.
It closes the client port once its writes are answered, or it has lost touch with the leader, or 10 s have passed. A follower does the same.

**Test.** `HeavyCallsIT.aStoppingLeaderAnswersTheSlowCallsThatItHasTakenAndRefusesNewWrites`, with a unary call and one on a session. It was seen to fail without the fix.

**Cost.** A stop takes as long as its slowest write. Reads and queries are not waited for, since they can be repeated anywhere.
