# One jump of the term for each recovery

A recovery must move to a term above any that the lost members can have used, also in an earlier recovery of which no disk knows. Each node used to jump by itself, which [began several epochs](bugs/one-recover-begins-several-epochs.md).
An earlier attempt stopped at "leaving the jump out would change a rule that safety rests on". The hard part is to tell this recovery's jump from an earlier one's.

Only the last option was built. The others fell to a counter-example on paper.

| Option | Verdict |
| --- | --- |
| No jump if an answer carries a recovery's term | Unsafe. A survivor that was cut off in an earlier recovery carries that term for ever, while the others went on in later ones and then lost their disks |
| No jump if that term is near the date | Unsafe. Two recoveries can be seconds apart |
| No jump if the node saw the term rise during its own roll call | Unsafe. A non-voter that returns can bring an old recovery's term |
| Say in reports which jump a node has made | Safe, but a race remains: a slow link's answers can be older than the others' jump and election |
| The command hands the first node's term to the others | It works only for the command, and not for a caller of the API, and the simulator would not run it |
| **Choose the term with the order, and name it in reports with a hash of the voters' starts** | Chosen |

A node's roll call begins after its order, so its answers show the choice of every node that was ordered before it. That removes the race.

It is safe because the starts are a majority, and a start forgets nothing. While they are the same, every election and commit since the choice is known to one of them.
A node still chooses anew if the term is not above its own committed one or the commits that it gives up, or if the terms have run 1,000 past it. Those are signs of a second recovery with the same starts.

`OneEpochTest.aRecoveryWithOtherStartsPassesTheTermsOfOneThatItsSurvivorOnlyBegan` is the first row's counter-example.
