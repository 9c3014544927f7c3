# A generated client paid under another request ID than it was given

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), with the generated Java client on a real node.

## How it showed

Over HTTP/1.1, a payment under `Müller-17` was paid, and a cancellation of that ID then said `cancelled`. An equal payment under `Möller-17` was a duplicate.

## The cause

The JDK's client sends each such letter of a header as `?` over HTTP/1.1. The OpenAPI description invited UTF-8. A node cannot tell `M?ller-17` from an ID that was meant so.

## The fix

Over HTTP/1.1, a question mark in an `Idempotency-Key` is refused. That holds for a resend too, because a duplicate of `M?ller-17` may be Möller's payment. The error names the look-up that settles an earlier attempt.
HTTP/2, gRPC and URLs still take a question mark. Over HTTP/2 the JDK sends Latin-1, which was refused already.

A payment that release 0.3.0 ran as `M?ller-17` could still be called absent or cancelled as `Müller-17`, or run again. So that spelling joins those which `RequestSpelling` looks for before it calls an ID new.
At first that held only for Latin-1 letters, since the JDK refuses others. Another tester (a model) paid twice with Apache's client, which sends `Łukasz` as `?ukasz`. It now holds for all text.

## What was tried and weighed

A first fix only narrowed the description's `pattern`, which generators ignore. Refusing was then rejected, since it refuses the resend of a request that has run. But a look-up or a cancellation settles such a request, and the wrong answer had no remedy.

Carrying the ID in the query, which generators encode properly, would not help the clients that have been generated already.

## The cost

A program that speaks only HTTP/1.1 must drop question marks from its new IDs. A new ID whose text is not ASCII costs one more look-up, and is refused if its twin with question marks has run.

The exception for HTTP/2 was a mistake, and [has gone](gateway-merges-two-request-ids.md).

## The tests

`GeneratedClientIT.aRequestIdThatItsHttpClientCannotSendIsRefusedOrFound`, which was a known issue, `aQuestionMarkIsRefusedInAHeaderAndTakenAtItsWordInAUrl`, and `ResendsTest.aRequestThatRanInAnEarlierSpellingDoesNotRunInThePresentOne`.
