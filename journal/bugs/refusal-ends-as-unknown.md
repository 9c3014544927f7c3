# A plain refusal ended as UNKNOWN

Kind: wrong answer. State: fixed.

## Who found it

A model that hunted races in the tests reasoned it, and two tests were then taught to avoid it. Independent testers (models) showed it on release 0.5.0.

## How it showed

While a node paused for 0.3 s, 14 of 24 forbidden payments got `UNKNOWN`. Under conflicts, 946 of 4,399 transactions that gave up said `UNKNOWN`, and none had taken effect.

## The cause

The client resends after about 35 ms of silence, and leaves the first attempt open. A refusal speaks only for its own attempt, so the second node's refusal ended the call as unknown, a moment before the first node's came.
`transact` remembered such a doubt for good, though the first node settled it within seconds.

## The fix

A refusal waits for the attempts that are still open. If one succeeds, so does the call. It is `UNKNOWN` only if one stays unaccounted for, because its connection has ended or the time is up.

A transaction's try still ends at its first conflict, or each would wait for the slow node. The try goes on counting its answers, and `transact` waits for them only when it is about to give up.

Deciding by the error's code was the other option. But even `FORBIDDEN` depends on the state, such as a grant that was withdrawn between the attempts.

## The tests

`LeavingTest.aRefusalAwaitsTheAttemptThatWasLeftOnAPausedNode` and `WritesTest.aTransactionThatGivesUpAwaitsTheAttemptThatItHasLeftBehind`. `GatewayIT` and `CommandsIT` judge the first answer again.

## What it cost

If the first node is silent for good, the `UNKNOWN` comes when its connection is given up, after 10 s, and not at once.
