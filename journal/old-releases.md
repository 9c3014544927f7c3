# Shedding the old releases

## The problem

Release 0.4.0 could share a cluster with 0.2.0 and 0.3.0. Five switches asked which releases might still run, in consensus, the write path, deployments, the ledger, the archive and backups.
Each had an old writer behind it, and each doubled the states that a change of the write path had to consider. Two open bugs existed only there.

## The rule

Keep every reader of stored data, and delete the old writers and the switches. A release speaks its own protocol and the one before: now 9 and 10.

`isOnlyRelease` stays, and now means protocol 10. What 0.4.0 had put behind it is either unconditional or tied to the number 9.
Otherwise dated terms, a lone voter's mark and the ledger's record of passing holds would all have switched off again during the upgrade.

## An old folder's log

The log of a stopped 0.2.0 or 0.3.0 cluster names protocol 7 or 8, and nothing keeps that release from opening it again. New formats must not get there first.

| Option | Verdict |
| --- | --- |
| The leader's first entry is a list of members with the new protocol | Rejected on reading. A roll call takes the last list but one for committed. A leader that repeats its predecessor's uncommitted list would hide the voter which that list removed |
| Wait, as for any upgrade, until every member has reported its version | Rejected. One dead member would keep the cluster from taking any write |
| The leader takes no write until its log has protocol 9, and records that by the ordinary change of members, without waiting for anybody | **Chosen.** It adds one comparison to `takesEntries` and one `max` to `markProtocol` |

The cost is one more round trip, once. The first term of such a log has no hash, as the term of any upgrade from 0.2.0 had.

## An unfinished upgrade to 0.4.0

A cluster may have nodes of 0.3.0 and 0.4.0 when somebody installs 0.5.0 on one. That node cannot reach the 0.3.0 nodes, but can follow a leader of 0.4.0.
It runs procedures for its clients, signs and archives, and all of that no longer asks about old releases. So one rule replaces the switches: **a node serves and signs only once protocol 9 is committed.**
It still votes, so the cluster loses no majority. Its `/readyz` names the reason, which stops a rolling upgrade at its first node. If it comes to lead, it records protocol 9, and the old node is out until it is upgraded.

## What looked like a switch, and stayed

- `HardState.isBreakDue` still takes a large jump of the term for a recovery while the log is older than protocol 9. Such a vote has no other sign of it, so this is a reader.
- `Attestor.signs` still says no for data as 0.2.0 left it. A node that lags must accept the unsigned end of the archive.
- An application that was built in waits for every voter before its first version. This was first removed as a leftover, and a test showed that it is a rule of its own.
- The sequencer can still write undated entries, and the store an unsigned backup. No node does. The tests of the readers need both.

## A mistake

The first step removed the ledger's switch and ran the ledger's tests with a pattern that matched none of them. `BatchTest` then failed on main until the next step.

## Tests

The simulator plays an older release by giving the same code a lower protocol, with the one before as its oldest. So `UpgradeTest` can make a log of protocol 7 or 8, stop it, and start this release on it.
`FrozenFormatsIT` pays on the real data of every release, and verifies that payment's receipt.

Three planted bugs break the three parts of the rule. The one that lets data go first escaped three scenarios, since a leader normally records the protocol in the very step that gives it a lease.
The check in `takesEntries` matters only when an unfinished change of members must end first, and the scenario now has one.

## Splitting `TransactionContext`

It had 974 lines and 36 fields. The constraint was to allocate no more for a transaction.

| Owner | How it costs nothing |
| --- | --- |
| `RunTime` | It replaces the callback object by which scans counted their steps |
| `NestedCalls` | It is made at the first nested call, numbered call or last step. A transfer without a policy has none |
| `RunRights` | Its rules are static. The instance replaces the inner class that held a client's rights |

Counted from the fields, with 12-byte headers and compressed references, a plain run goes from 184 to 176 bytes in the same two objects.
A run with nested calls has one more object, of 40 bytes, beside the lists and bound arguments that it made already. Neither was timed.
