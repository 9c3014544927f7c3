# Floors

**Decided:** a node keeps every proved commit that its log lacks as a *floor*. No log that lacks a floor leads, and a log that contradicts one stops the cluster.
[docs/internals/consensus.md](../docs/internals/consensus.md#floors) has the rules.

## The problem

Release 0.2.0 had five known ways in which a cluster that had gone back served on without its last commits. Each came with an argument that no fix exists:
the nodes are in the very state of a sound cluster after a power cut, which must serve. Those arguments are right, but assume that only nodes hold evidence.
A client that saw 3.24 Committed knows better, and so does the archive.

Mending case by case had also stopped converging. Four mechanisms each carried one kind of evidence, and each forgot it in its own way.

| Replaced | What it missed |
| --- | --- |
| The leader's warning that the archive is ahead | It was in memory, so a restart of all nodes ended it |
| The vote among the nodes' views of the archive | A majority with empty mount points overruled the one node that knew |
| The commit that a removed node noted in its vote | It served removals only |
| The one highest commit that a node had heard of | The new branch's 4.6 hid the lost 3.24 |

A follower also used to guess that a recovery had happened whenever its commits conflicted with the leader's, and advised emptying its folder. That could be the only disk with a write.
It now goes by the epoch that the leader names. Only a leader of 0.2.0 names none, and is judged by the jump in its term.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is signed | Only what is Committed | The end of a log may be undone, and its head then stops a sound cluster: `sign-before-commit` |
| What is compared | The running hash, and the hash after each term's first entry, which outlives trimming | Old images hold the same election again and issue the same IDs: `head-compared-by-id` |
| How many floors | Up to 64, with the first, the last and every fork | `only-the-highest-floor` lets `recover` lose a commit without naming it |
| What a fork stops | Service, votes, replication and truncation | If only clients are refused, the new branch overwrites the last holder |
| When a floor is written | After 1 s, or at once with no leader or a fork | A follower lacks the newest head most of the time, so writing each would cost a sync for nothing |
| Who waits for the archive | A roll call | If elections did, an outage of the archive would stop every failover |

The names are patches in `testing/sim/planted`, which build the other choice. A seed catches each.

## What the stories found

Scenarios that were written for the new rules showed three faults in the first version. A leader that was killed in the step of a commit forgot it, and truncated its only copy.
A roll call could truncate before clients had shown their heads. And all members stood together when the wait for clients ended.

## What random disasters found

The usual seeds never lose a commit, and their model knows one history. So `bin/simulate --disasters` has a model of its own, a tree of entries by ID and hash.
Mixing both kinds of fault in one run was not tried: it would have dealt every old seed anew, and the old checks would have ended at the first loss.

All stories passed when these seeds were first run. The seeds found five bugs, and reading their traces two more. All were in how a recovery ends a fork, where every story had kept the majority's side or emptied it first.

| Bug | Seen in | Page |
| --- | --- | --- |
| Both sides served again between `recover` and its break | 3 of 300 seeds | [The end of a fork](bugs/recovery-frees-both-sides-of-a-fork.md) |
| After the first fix, a follower still answered before its own log had committed the break | 7 of 1,500 | The same |
| A given-up majority waited for ever for a log that it could not copy, and gave no advice | 1 of 700 | The same |
| It got no answer at all, if its last ID fell inside an entry of the other side | 1 of 2,000 | The same |
| A given-up majority could elect one of its own | A trace | The same |
| A lost ID was called Invalid, if its term had been elected twice | 1 of 300 | [Lost IDs and holders](bugs/fork-misreports-what-is-lost.md) |
| A node denied holding a commit whose hash had left memory | The traces of three seeds | The same |

Two wrong guesses were in the checks. They expected `recover` to work on disks that are all empty, which needs a restore. And they expected every node to stop for a missing commit,
but a confirmed minority only waits while the majority's roll call says what is missing.

## Cost

After all nodes have stopped, the first election comes 2 s later, and a roll call waits for the archive. Each term takes 8 more bytes for ever. Hellos, heartbeats and votes carry a head.
The effect on throughput has not been measured by itself. A clone of the cluster that commits with real keys can stop the real one.

## What is left

If no head is in reach within those 2 s, the cluster serves without its last commits until the first one is shown. That is the assumption *Heads* in [the known issues](../docs/assumptions.md#heads).
The disasters do not resume a leader with its memory, use images from before an earlier recovery, leave a member out of `recover`, or crash a node in the middle of one.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "When commits are missing":

- When the node that holds missing commits returns, the cluster goes on by itself, unless that holder remembers that a majority of the disks once held more. Those may have had later commits too, so `status` then asks for `recover`.
- Only the last commits of a [lost majority](../docs/operations.md#recover-from-a-lost-majority) need no naming, if the archive lacks them too, and either an intact disk or every voter answers.

From [consensus.md](../docs/internals/consensus.md), "Floors":

| A head | Effect |
| --- | --- |
| Has been missing from a majority for 1 s | The nodes stop serving. When a voter that holds it returns, that one is elected, and the cluster goes on. If it remembers that a majority of the disks held more than they do now, the cluster waits for an operator |

- A node that has heard no leader since it started stands only 2 s after its client port has opened, so
  that clients can show their heads first. A failover does not wait.
- A roll call ends only once the node has read the archive, or an operator has waived that. Elections and commits never wait for it.
- A floor goes into the vote file after 1 s, and at once if it shows a fork or a client shows it to a node with no leader.
- If the candidate or one of its voters has held no lease since it started, or since a pause of 2 s, the election takes its term from the median of the voters' dates: one term a second since 1970.
  So a cluster that has gone back issues no ID again, unless its wall clocks went back too, or a recovery or restore has put its terms above the date.
- In case it does, the first entry of each term has a nonce, and
  nodes keep the running hash after it for ever, at 8 bytes a term. That tells two elections of one term apart after the log is trimmed.
- Machines that are resumed with their memory hold no election. So a node also [keeps a hash](../docs/internals/formats.md) of each entry that it trims, and compares old heads with those. A node that lacks the hash, as after a rebuild, asks its peers, and believes only one whose log contains its own.
- `recover` commits a *break*, which begins a new *epoch* of the history and gives up the floors of earlier terms. After a fork, no node serves before that.
