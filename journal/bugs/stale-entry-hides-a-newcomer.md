# A former member's entry in node.toml hid the newcomer that had its name

Kind: loss. State: fixed.

**Found by** a model that tried to break [the wait for newcomers with former members' names](old-images-list-newcomers-as-former-members.md), on real nodes at 0b9e599.

**How it showed.** Two names were added and removed, and two of three voters were imaged while their `node.toml` still listed both. The names were added again at new addresses and promoted, and a write was Committed.
The images and the third voter then committed beside it, though both newcomers ran and had called them.

**Cause.** A caller was remembered only if `node.toml` lacked its name. The stale entry had the name, and an address at which nobody answered. Nor was a machine remembered that answered a node's own call.

**Fix.** Any machine that proves its name in a handshake, in either direction, is remembered unless `node.toml` has that name with the same or a later generation. Who is let in has not changed.

**Tests.** `AdmissionTest.aLaterMachineOfAListedNameIsRememberedForTheRollCall` and `aStrangerThatAnswersAtAListedAddressIsRememberedForTheRollCall` failed before. Its other cases use only generation 0, and the simulator's stale files list only founders, which hid this.
`OutvotedFoundersTest.oldFoundersWaitAfterACallThoughTheirConfigurationStillListsTheFormerMembers` and `whoHoldUpNobodyByThemselves` guard the roll call's part. They passed before, as simulated links have no handshake. On real nodes the founders now wait.

**Cost.** None.
