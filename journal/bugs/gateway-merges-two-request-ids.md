# The gateway took two request IDs for one

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), with the JDK's HTTP client in its default settings and a gateway of release 0.5.0.

## How it showed

Equal sums under `Müller-17` and `Möller-17` were both called Committed, and only the first was paid. An ID that was given as the bytes of its UTF-8, and then resent, was paid twice.

## The cause

That client writes `?` for such letters over HTTP/1.1, and [an earlier fix](generated-client-mangles-a-request-id.md) refused question marks on that protocol alone.
Without TLS, the client sends its first request as HTTP/1.1 and asks in it to change to HTTP/2. The server reports that request as HTTP/2 already, so the check passed it by.

## The fix

The header may have no question mark, on any protocol, on nodes and on the gateway. The check no longer asks the server anything, and lies beside the header's other checks.

| Other option | Why not |
| --- | --- |
| Decline the change of protocol | The JDK would open a connection for each request in flight. It also keeps the belief that HTTP/2 is safe |
| Refuse question marks only without TLS | The same belief. It is false: Netty's client sends `Łukasz-17` as `?ukasz-17` over HTTP/2, which the second test shows |

## The tests

`HttpClientsTest.anIdThatTheJdksFirstRequestGarblesIsNotPaid` and `norIsOneThatNettyGarblesOverHttp2`.

## What it cost

A program that really has question marks in its IDs must send those in a list of calls or over gRPC. A client that drops a letter's high byte cannot be noticed at all, so the API's description still asks for ASCII.

## Found beside it

The gateway lacked the nodes' settings for HTTP/2, so a long URL got an empty 431. It also answered a wrong token before the body had passed, which resets the stream, and the JDK then loses the answer. A first request with `Expect: 100-continue` got the change of protocol before the 100, at which the JDK fails and curl hangs; such a request now stays on HTTP/1.1. All three are tested in the same class.
