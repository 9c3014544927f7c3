# A generated client paid under another request ID than it was given

Kind: wrong answer. State: partly fixed.

## Who found it

An independent tester (a model), with the generated Java client on a real node.

## How it showed

Over HTTP/1.1, a payment under `Müller-17` was paid, and a cancellation of that ID then said `cancelled`. An equal payment under `Möller-17` was a duplicate.

## The cause

The JDK's client sends each such letter of a header as `?` over HTTP/1.1. The OpenAPI description invited UTF-8. A node cannot tell `M?ller-17` from an ID that was meant so.

## The fix

The description's `pattern` now allows only printable ASCII, and it and the manual say why. A generator that ignores patterns still sends the question mark. Refusing `?` would cure that, but would refuse the resend of every request that already ran under such an ID.

## The test

`GeneratedClientIT.aRequestIdThatItsHttpClientCannotSendIsRefusedOrFound` is expected to fail.
