# How a rehearsal is kept apart from the real cluster

## The problem

An independent tester (a model) gave a bank's Java client the addresses of production and of its recovery site, and rehearsed a restore there. The rehearsal reported 19 of 20 payments Committed, while production was healthy and lacked them. The command line also called a commit of production `LOST`.

A rehearsal has the cluster's ID and authority, a higher incarnation, and revocations of production's nodes. To a client that is exactly a successor. Nothing in the cluster said that it was a rehearsal: that was only the absence of a record in the archive, and a later take-over could make it real.

## Where the mark lives

| Place | Judgement, by reasoning |
| --- | --- |
| `node.toml` | An edit makes the rehearsal real, and a backup would not carry it |
| The founding order | It reaches only the founders' disks, and no backup |
| A row of the state | A node without its state cannot read it, and a backup's row is known only after the load |
| **A flag in the term history** | Chosen. The terms already travel in logs, checkpoints, recoveries and a backup's header, and the replica's status has them. Release 0.4.0 refuses terms with the flag, so it cannot run or restore a rehearsal as real |

## What a rehearsal does

- **It refuses members with `UNAVAILABLE`,** not `FORBIDDEN`. A program that goes through a list of addresses then tries the next, and does not take the refusal of a resend for the outcome of its payment. `/readyz` fails, so a balancer sends nobody there.
- **It gives and judges no heads.** A head of its own, shown to production, would get `LOST`. Production's heads, shown to it, would be called given up or revoked, and the client would drop them.
- **It says `NOT_FOUND` where a real restore says `LOST`,** since those commits are not lost.

## Clients

A role is not enough: an administrator's program can list both sites too.

The client of 0.4.0 follows the highest incarnation that greets it. Greeting it with a lower one does not work, as production's is 0, and with an equal one it would use both clusters. So a rehearsal greets only sessions whose header says that they read the greeting's `purpose`. The cost is that a client of 0.4.0 cannot visit a rehearsal at all.

A first design had the mark only. But a restore fills one node, and the others start empty with the higher incarnation in their configuration. One greeting from those would take an old client off production for good. So such a node's purpose is *unknown* until it has copied the state, and it is treated like a rehearsal, except that a new client which already knows that incarnation to be real may show it heads.

| When does a new client use a rehearsal? | Judgement, by reasoning |
| --- | --- |
| If no real node answers | Wrong during an outage, when it matters most |
| With a new option | Safe, but every script that checks a rehearsal would have to change |
| If `incarnation(n)` names it | Two restores from copies of one folder share that number |
| **If all the addresses that it was given are the rehearsal's** | Chosen. The greeting lists the members, so one node that is down does no harm. A client that has used either kind never moves to the other, since a resend would carry a trial write into production |

## Clusters that an earlier release restored

They have no mark and may be production, so they serve. One that has not taken its archive over archives nothing, and 0.5.0 has no late take-over. Its node therefore exits before it meets a peer, and names the step to take under 0.4.0. A node that has ever archived skips the question, so an outage of the archive does not hold up an ordinary upgrade.

A node that had never run used to start if its archive did not answer, as that seemed to be no upgrade. But 0.4.0 may have restored it without a take-over, and it would then have served banks and archived nothing. It now exits too. So does a node that 0.5.0 restored, if its archive is lost between the restore and its first start.

## Tests

`RehearsalGuardTest` for the client's rule, `RehearsalIT` on real nodes, and `RestoredUpgradeIT` with release 0.4.0.
