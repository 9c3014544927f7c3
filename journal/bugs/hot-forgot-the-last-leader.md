# `tidemark hot` said that no race was lost, just after 500 were

Kind: wrong answer. State: fixed.

**Found by** `ProceduresIT.aKeyThatIsFoughtOverIsNamedToThoseWhoMayReadIt`, which failed once in the full check at 9bd4e92, on an overloaded machine.

**How it showed.** After 500 contending calls, `hot --json` printed nothing.

**Cause.** Each node counts the races that are lost while it leads, and the command asked one: the leader if it could reach it, and otherwise any other. So a change of leader, or a slow
connection to it, gave the empty answer as a fact. The test keeps no logs, so which of the two happened is not known. It ran just after a node had been killed and restarted.

**Fix.** The command asks every node and adds up, and names any that does not answer.

**Test.** The same test now hands the leadership over before it asks, which fails every time without the fix.

**Cost.** With a node down, the command waits for its timeout. `Admin.hotKeys`, which no release has, became `hotKeysAsync(node)`.
