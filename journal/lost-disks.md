# An empty disk is not a new cluster

**Decided:** a disk remembers whether it is intact; a roll call waits if most are not; only a one-time file from `init` excuses empty disks.
**Still holds:** yes, but for the one-time file.
**Superseded by:** on founding, [an order that names the disks](founding.md).

## The problem

A roll call assumed that only a minority had lost data, and never looked. With two disks of three wiped it
went on from the third, and a Committed payment became Invalid under "Writes possible". With all wiped it
founded an empty ledger. The one guard, for data set aside as damaged, sat in the socket adapter, outside
the simulator.

## Knowing that a disk is lost

| Option | Result |
| --- | --- |
| An empty log means lost | Wrong after a moment: the node copies some entries, reboots, and looks whole |
| A marker file | Needs its own place in the writer's order |
| A flag in the vote file | Kept. It is set by the write that precedes confirmation, so after the entries. Recovery clears it *before* it cuts damage away, as no later start could tell. The witness clears it when it proves the disk old |

A disk that is behind its witness is not always old: a truncation can be synced just before the witness
hears of it. That cannot happen to entries of the present term, so only those, and the vote, count as proof.

## Founding once

Nothing in the data folder can tell a first start from a wiped one, so the permit lies beside the
configuration.

| Option | Result |
| --- | --- |
| An operator's command founds the cluster | Breaks the manual's "start them all" |
| The node deletes a file | The service may not change `/etc/tidemark` |
| It moves the file into the data folder at its first start | A wipe during first-day fumbling would need a new `init` |
| It empties the file when first confirmed | Kept. That needs no space, and a right to one file only |

The administrator's folder keeps copies, and installing those on all wiped machines would found again. So
a permit expires after 14 days, and `replace` and `member` empty the copies. So does `status`, once it sees
the cluster take writes, and the manual deletes the copy that was carried to each machine. A copy kept
anywhere else stays good for those days. Closing that would take a founding that needs the administrator
online, which the first option above rejects. A restore needs the permit too, which is what refuses a restore into a cluster that has run.

## Machines that release 0.1.0 replaced

That release gave the old and the new machine the same name and told them apart by revocation alone. An
empty node knows of no revocation, so with a stale address it would have counted the old machine's answer
as an intact disk. Peers could pass revocations along at the handshake, but that is a second protocol for
one upgrade. The old machine is recognisable anyway: it has entries, and never got the first list of
members. A caller that has lost its own disk now counts such an answer as lost. Intact callers do not, so a power cut in
the middle of the upgrade needs no operator.

## Stalled disks

A member now says whether its log or engine has taken nothing for 2 s, and how much it has applied. Four
faults had that one cause: `status` counted a hung follower; leadership circled four times a second among
full disks; it was handed to a node with seconds of log to apply; and the leader kept its log without bound
for a full follower. Every node now keeps the log for a member whose disk advanced in the last 16 s, so the
hold survives an election. The log's limit of 15 minutes went, as it turned a 16-minute outage into a copy
of the whole state.

## Damage that the engine no longer needs

One bad bit in a flushed record of the newest segment ended the log before the engine's position, and the
node threw its state away. Recovery now skips to the next intact header, which carries the running hash. A
skipped record must not have begun a term, which that header shows, or changed the members, which is why
such an entry ends its segment. A bad header on the very last flushed record still costs the state.

Seed 3728 then found a hang: peers in a roll call asked for the skipped entries for ever, as their segment
could not be trimmed without a leader. The log's base now lies after the damage, so they take a checkpoint.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Recover from a lost majority":

- The members that a roll call waits for include two non-voters, a node that the log never listed but that is in a `node.toml` or has called since there was last a leader, and for a lone voter any other node there.
- At the end of the best log, entries that a head shows to have been undone are dropped. Those that no head proves are kept, and the answer lists them as in doubt: they may have been reported Invalid.
- `recover` changes nothing unless the named nodes all reach each other on their peer ports, and none has the caller's certificate as revoked. If one restarts, or a missing member returns, before the recovery has ended, it is called off.

From [operations.md](../docs/operations.md), "Confirm the revocations":

- A revocation can be lost like any write. So before any node can lead, the named nodes apply every revocation that `prod/` or one of them knows of, unless it is of a named node. They then commit those again. If Committed writes may be lost, they also take the archive's, and `recover` says if it could not read them. It lists any that no node has signed, and does not apply those: repeat the real ones, and delete the objects of the others, which `archive sync` names.

From [runbooks.md](../docs/runbooks.md), "Lost majority":

- Without a majority, a node whose process has restarted gives final statuses, and serves only reads `at` a version. On one whose machine has rebooted, committed reads stop until it is confirmed.
