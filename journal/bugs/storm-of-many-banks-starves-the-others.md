# A storm of many identities starved the other banks

Kind: stall. State: fixed.

## Who found it

The developers, who listed it as a weak point of release 0.5.0 without a trace.

## How it showed

On voters that were short of processor time, 180 members kept 20,000 contending calls in flight. The other banks' excess p99 rose from 120 ms to 12 s, and they committed a fifth less than they sent.

## The cause

Every rule that held a storm back was for one identity, and went by the leader's core thread alone. So the storm got 180 turns on the executors for each of the largest bank's.
Its waits also entered the mean by which clients choose a node, and drove the other banks onto too few nodes.

## The fix

A node's storming identities share one rate, which follows the others' waits. [The decision](../storm-on-starved-nodes.md) has the trace, the failed tries and the figures.
On the leader, what an identity sends through other nodes now has a line of its own.

## The test

`StormTest`. Its five minutes of a storm, by lost races and by conflicts, fail without the pace. Four more of its tests each fail if one part of the rule is taken out.

## What it cost

On starved nodes the storm itself commits less than half as much as before, and its calls wait or get `OVERLOADED`. The others' excess p99 is 329 ms in that run, and the first seconds of a storm are still slow. No format or message changed.

## Failed tries and wrong guesses

I expected the others to wait at the leader's sequencer, or for credit. Neither showed. Two early variants took ordinary banks for a storm, and were no better than no rule.
