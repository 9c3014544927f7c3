# A long error over gRPC became `RESOURCE_EXHAUSTED`

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), with Python's client on a real node.

## How it showed

A call with an unknown field of 3,000 `é` was refused. The client reported the code that means "send it again".

## The cause

The message quotes the field, and is in the trailers twice, percent-encoded and in Base64. The client takes 8 KiB of them.

## The fix

A message in trailers is cut after 1,500 bytes, between two characters. The reply to a request in a session keeps all of it.

## The test

`GrpcErrorsTest.aLongMessageFitsTheTrailersThatClientsTake`.
