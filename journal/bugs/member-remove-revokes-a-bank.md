# `member remove` revoked a bank that had the node's name

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** On a real node, with a bank `north`: after `member add north` and `member remove north`, the bank got 403. `replace` shares that code.

**Cause.** The folder's certificates were chosen by name alone. `cert issue` refused a node's name, but `member add` took a client's.

**Fix.** They are chosen by name and role, and `member add` refuses a client's name.

**Test.** `MemberFilesTest.aNodeIsNotTakenForAClientOfTheSameName`, seen to fail without the fix.

**Cost.** None.
