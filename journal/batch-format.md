# The canonical form, and a smaller batch

**Decided:** each transaction carries an envelope, replicas derive the request's row from it, and owners, tables and UUIDs get short codes.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A batch of 0.1.0 held only writes. A decline left a row under its request ID and nothing else, so no
feed could show who was refused, and an archive could not say who sent what. A transfer also took 574
bytes, of which about 310 are the bank's own message.

## The form

An envelope (time, caller, procedure, request ID, outcome) beside the request's row would have said the
ID and the outcome twice. So the row is no longer sent: `BatchReader` makes it from the envelope and
hands it on as an ordinary write, and neither the window nor the engine knows the difference. An appended
row's stamp is derived in the same way. The price is a hash of the ID on every replica, twice.

The canonical form is what the reader returns, and not the bytes: codes belong to one batch.

I first reserved room in the batch for the identity of each proposal. The write path turned out not
to need it, and it was removed before it was used.

## What each code gains

51,200 ledger transfers between 180 banks, in batches of 128, half with random UUIDs. Each row turns one
thing off. Times are the best of 40 passes on a busy machine, and are only hints.

| Format | Bytes | After LZ4 | Write, ns | Read, ns | LZ4, ns |
| --- | --- | --- | --- | --- | --- |
| **As built** | 475 | 278 | 329 | 251 | 502 |
| No codes for the banks' names in keys | 520 | 293 | 235 | 210 | 579 |
| Counters as eight bytes | 499 | 275 | 337 | 233 | 552 |
| UUIDs as text | 515 | 292 | 337 | 354 | 544 |

Whole runs of `bench size` gave 574 bytes and 308 packed for 0.1.0, and 481 and 285 now, although the
new form says more and its dated IDs are longer.

I expected far more. LZ4 was already removing most of what repeats, so a sixth off the raw size is a
fourteenth off the wire. Short counters even cost three bytes there, since runs of zeros pack well. They
stay because the raw size is what the window, the backlog and the compressor pay for. What is left is
mostly the message, and then what cannot be predicted: the ID, the fingerprint, two account numbers
and the old values' versions. A trained dictionary for messages was not tried.
