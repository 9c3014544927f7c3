# `member remove` and `replace` said that nothing was written, though the node was out

Kind: wrong answer. State: fixed.

**Found by** a model testing the core at e81c006.

**How it showed.** The cluster lost its majority for a moment between the change of members and the revocation. The command printed "nothing was written" and exited with 1.
The node no longer voted, and its certificate was still good. Beside that, `replace --force` of the only voter hung if there were non-voters.

**Cause.** The revocation was tried once, and every failure became exit 1. A leader also called a change in doubt `UNAVAILABLE`.
The hang was a retry of a hand-over that had nobody to go to.

**Fix.** Revocations and changes share one retry. Once an attempt has ended without a node's own refusal, any failure is exit 5, and the leader says `UNKNOWN` of a change in doubt.
A failure after the commit is exit 7, says what is done, and asks for a repeat. That covers `member add`, `member promote` and `cert revoke` too. The only voter is refused at once.

**Tests.** `MemberCommandTest` and `MembersIT.theOnlyVoterIsRefusedLeaveAtOnce`, seen to fail without the fix.

**Cost.** A connection that fails before the order was sent also counts as doubt.

**Not done.** A call that times out is not repeated, since a late copy of a `replace` would void the new files.
