# Old images took newcomers for the former members whose names they had

Kind: loss. State: fixed.

**Found by** a model that tried to break [the wait for newcomers](outvoted-founders-go-on-alone.md). It also saw, by reading, that a restart forgot the callers.

**How it showed.** Two names were added and removed. One of three voters went off, and images were taken of the others. The names were added again and promoted, and a write was Committed. The images and the third voter then
committed beside it, though `node.toml` listed the newcomers.

**Cause.** A roll call went by names, and let any former name go. Two more gaps had the same effect: a node forgot its callers when it restarted, and kept what it knew of a newcomer to itself, so that the other two went on without it.

**Fix.** Callers, former members and the entries of `node.toml` carry their generations, and a machine is a newcomer if its generation is above the former member's. Each report names the newcomers that its sender knows of.
The file `callers` keeps those that were turned away. It is written within 2 s, and emptied once the node has a lease, because its log then lists all members.

**Tests.** `OutvotedFoundersTest.oldFoundersWaitIfTheirImagesListTheNewcomersAsFormerMembers`, seen to fail without the fix, and `oneCallOfFormerMembersToOneOldFounderMakesThemAllWait`. `theMachinesThatHaveLeftHoldUpNobodyThoughTheyCall` guards the rest. `KeptCallersTest` and `AdmissionTest` test the parts.

**Cost.** Peer protocol 7, one file, and the setting `generation`, which the tools write. A name that was never a member's now blocks the roll call of all, even if only one `node.toml` has it. Taking it out needs no restart.

**Ruled out.** Awaiting former names in `node.toml` as if they were non-voters, which needs no setting. A cluster that lost two members and kept its old files would wait after a power cut, and the simulator rightly demands that it serve.
Keeping the callers among the boots in the vote: those are gossiped and never dropped, so one stray caller would block every later roll call.
