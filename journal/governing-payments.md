# Governing payments

**Decided:** an application's rights go by who calls the ledger directly. The policy and the cut-off are one row of settings. An attempted call is a savepoint that reads its bounded counters.
**Still holds:** yes. [Governing payments](../docs/governing.md) describes it.
**Superseded by:** nothing.

## The problem

In release 0.2.0 an application could call the ledger, but could not keep a member from doing the same. The payee of a currency deal could capture the hold and pay nothing, and any member could go past a queue with `ledger.transfer`.
A queue could not even be written. Funds are checked only when a transaction gets its ID, so a procedure never learned that a payment lacked them.

## Whose rights

| Option | Outcome |
| --- | --- |
| An identity for each application, with a certificate | Somebody has to hold that key and run a service, and the two legs of a deal become two transactions |
| Any application on the stack of calls | A queue that calls a screening application would lend it every member's grant |
| The application that calls the ledger directly | Chosen |

The first version took the direct caller's *procedure*. `ledger.check_net` tries `ledger.net`, so the caller became the ledger itself, and the application lost its grant. Writing the queue showed that. Calls within one application now leave the caller as it is.

A decline says how short an account is, which had been safe because only those who could read an account could debit it. With a grant to an application, any member's call can. Such a debit now has a bound that names nothing.

## The policy

- **One shape for all payments.** If a netting came as a list of legs, a policy that looks only at `to` would let every netting through. So its debits are matched with its credits, and the policy is asked about each pair. The pairs are arbitrary, but every account appears and its sums are exact.
- **It may write,** since a daily limit is a counter. `check_net` is a query and must still ask it, which is why an attempt in a query may write and is always undone.
- **It may call the ledger.** A policy that released the hold under capture would have paid the same funds twice. That was found by reading. A capture now reads its hold again after a policy has run.

## Attempted calls

| Option | Why not |
| --- | --- |
| Let the sequencer choose between branches | What a procedure does after a decline is code, which the sequencer cannot run |
| Run the whole procedure again, with the call marked as failing | A queue with n declines would run n times |
| Let procedures read the balances themselves | Each would repeat the ledger's rules, and miss the policy |

So an attempt notes each key's writes before its first change, and reads the counters that have a bound. It leaves a bank's position unread, as that is the hottest key and can only overflow. Reads are never undone, because the decline rests on them.
The random procedures of `SerializabilityTest` now attempt each other. With the counters fetched but not depended on, both of its tests fail.

## The call that declined a batch

The commonest decline, a payee that does not exist, is found by the sequencer when the run is long over. Running the batch again with reads would cost a second run, and could come to another answer. Instead the bound carries the call's number in its reason, as `no_such_account@2`, so the flat form is unchanged.
Funds are needed only for an account's sum, so no one call lacks them. The reply names the largest debit: the first or the last may be a payment of one cent.

## A mixed cluster

Release 0.2.0 would ignore a policy, and could not read a controlled hold. So both are refused until protocol 8 is Committed, and declines name no call until then. After that, a node of 0.2.0 on an empty disk was seen to stop at the entry with the new protocol, before it could vote.

## Cost

While there is no policy and no cut-off, a payment looks into one more table of settings. `ExecutorBench` ran both variants side by side, three times, with 100,000 accounts. These are microseconds of its stage `run`:

| | Without | With |
| --- | --- | --- |
| The first version against its parent commit, on ten quiet cores | 9.03, 9.03, 8.30 | 8.68, 8.90, 8.44 |
| The last version against itself without the look-up, on overloaded cores | 11.01, 11.99, 11.48 | 11.32, 12.05, 11.75 |

In the second row the stage `sequence`, which has the same code in both, was slower by a like share. So the cost is below what these runs can show, which is about 2%.
The first version made about 40 bytes more garbage. A table of settings counted as empty only after 32 different keys had been missed, and this one has a single key. One miss is now enough. The last runs are too noisy to confirm that gain.

One run of a call in a loop, with all in memory, took this much processor time on the overloaded cores:

| Call | Microseconds, three rounds |
| --- | --- |
| A transfer | 2.7, 3.5, 3.4 |
| With a cut-off ahead | 3.3, 3.8, 4.1 |
| With a policy that looks into a list | 3.3, 4.0, 3.8 |
| Through `tx.call` | 3.2, 4.0, 3.0 |
| Through `tx.attempt` | 4.6, 5.1, 5.2 |
| A hold; with a controller | 4.6, 5.9, 5.5; 4.8, 5.1, 4.8 |
| A page of liquidity, for 100 banks with no holds | 337, 308, 249 |

No policy was timed on a running cluster.
