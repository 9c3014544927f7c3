# A payment with a misspelt `Idempotency-Key` was made with no protection from a resend

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

`Idempotency_Key` was ignored.

## Cause

Unknown headers are ignored.

## Fix

0.2.0 had mended it. `RequestIdHeader` refuses near misses. But it looked only for `dempot`, and a model testing 0.2.0
paid twice with `Idempontency-Key` and five like it. Now any name within three letters of the right one is refused too.

## How it was checked

On real nodes the request got 400.

## Test

`HttpsIT`, among its bad requests, and `RequestIdHeaderTest`, which was seen to fail without the second fix.

## Cost

None beyond that of 0.2.0.
