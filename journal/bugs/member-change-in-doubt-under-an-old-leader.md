# Under a leader of 0.1.0, `member` said that its order may take effect

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 2435b1c.

**How it showed.** In a rolling upgrade, `member add` and `member remove` exited with 5 and asked for a repeat, though that leader has no such call.

**Cause.** Only an answer with Tidemark's own trailer counted as a refusal, and that to an unknown method has none.

**Fix.** `UNIMPLEMENTED` is a refusal, and the command says to finish the upgrade. An earlier attempt that is in doubt still makes it exit 5.

**Test.** `MemberCommandTest.aLeaderThatDoesNotKnowTheOrderHasRefusedIt`, seen to fail without the fix.

**Cost.** None.
