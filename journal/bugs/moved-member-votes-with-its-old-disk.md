# A member that ran on a spare machine voted with its first machine's old disk when it moved back

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at a67a63e. It still showed at 9bd4e92.

**How it showed.** a-3 is stopped, with no reboot, and runs on a spare with an empty disk. a-1 and the spare commit while a-2
restarts. The spare is stopped, a-1 crashes, and a-3 starts on its own machine: "resumes: the disk holds all that the witness saw".
a-2 and a-3 elect a leader, and the Committed write is Invalid.

**Cause.** A witness knows only its own machine, and peers never compared a voter's boot with the ones that they had confirmed.
Boots were random numbers, so they could not have told the earlier from the later.

**Fix.** [Ordered boots](../ordered-boots.md). The first machine now hears of the later boot from any peer that it could make a
majority with, logs "its member has started since, from another disk", and catches up before it votes.

**Tests.** `MovedMemberTest`: an empty and a copied disk, confirmed by a boot entry and by a roll call, and a candidate that has not
heard of the spare. They failed before the fix. The simulator has a new fault, `MOVE`, which catches the planted
`moved-machine-votes` and `boots-forgotten-at-start`.

**Cost.** See [the design](../ordered-boots.md#what-it-costs). The vote file and the boot entry are longer; older ones are still read.

**Wrong guesses.** The report suggested checking boots against the log's boot entries. That misses a spare that a roll call
confirmed, which leaves no entry. Merely gossiping the boots would not do either: a peer that restarts must still know.
The first version of the fix let a witness resume any boot. A replaced machine that was given its successor's certificate so brought its own,
higher, number along, and superseded the successor. It now resumes only a boot that its disk has recorded for that generation
(`aReplacedMachineThatIsGivenItsSuccessorsCertificateDoesNotResumeAsIt`, which failed first). `boots-forgotten-at-start` survived 5,000
seeds until `MOVE` also restarted the peers. And a superseded machine first counted its disk as lost. Seed 10734 then waited for an operator
because of a boot that had never been confirmed, so that now takes proof that the member held more.
