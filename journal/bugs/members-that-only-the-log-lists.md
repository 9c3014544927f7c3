# `status`, `compare` and `member remove` missed members that only the log lists

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** One machine had an old `node.toml`, and `compare` said that 3 of 3 agree, of four voters. And after a `recover` had lost a `member remove`,
`status` hid the voter that was back, `member remove` denied it, and each power cut needed another `recover`.

**Cause.** A status listed the members of `node.toml`, and `member remove` went by `cluster.json` alone.

**Fix.** A status gives the log's other members in a field of their own, with no region or address. The greeting, from which clients take addresses, is unchanged.
`member remove` always asks the leader. It also revokes the certificate that an interrupted `member add` has left.

**Tests.** `MembersIT.aMemberThatOnlyTheLogListsIsShownComparedAndRemoved` and `MemberCommandTest.aMemberWhoseAdditionWasInterruptedIsRemovedAndRevoked`, seen to fail without the fix.

**Cost.** `member remove` of a stranger needs a leader. A folder that lacks a member cannot reach it: `compare` is then incomplete, and no change can be made from there while that member leads.

The `compare` of 0.1.0 waits hours for a replica that answers but is cut off from the leader. So [it is not told of such a member](old-compare-hangs-on-an-unlisted-member.md).
