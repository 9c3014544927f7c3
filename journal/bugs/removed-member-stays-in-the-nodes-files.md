# After an interrupted `member add`, `member remove` left the member in every `node.toml`

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 2435b1c.

**How it showed.** `member add` was killed before it wrote `cluster.json`. `member remove` said that the node was out, and rewrote no file. After a power cut, the lone voter waited for that node.

**Cause.** It wrote the files only if `cluster.json` had the name.

**Fix.** It writes them if any `node.toml` has it.

**Test.** `MemberCommandTest.aRemovedMemberLeavesTheNodesFilesThoughTheInventoryNeverListedIt`, seen to fail without the fix.

**Cost.** None.
