# Four tests failed the full check after a batch of fixes

Kind: test. State: fixed.

**Found by** the full check at 0779fd1.

| Test | Cause | Fix |
| --- | --- | --- |
| `ApplicationDataIT` | It dropped a table as an operator, which had just been forbidden | An admin drops it, and the operator must be refused |
| `FrozenFormatsIT` | The frozen node had no archive in its configuration, which `archive check` now really reads | It gets the frozen archive |
| `ReplacedMachineIT` | `status` had begun to count only voters that reach each other, and one member lacked the new machine's address | The test gives it the address before it waits |
| `FullDiskIT.aLaggingNodeWithNoRoomForASecondStateGivesUpItsOwn` | The node had room, so the test missed its case. It sized the disk from a peer's live `engine/`, which a merge can swell, and from its own folder, whose log a start can trim. Which of the two it was is not known | The rows are distinct, so their size is known, and the log is trimmed first |

The first three fail every time. Each fix had been tried with its own tests only.

**Cost.** One more restart in the last test.
