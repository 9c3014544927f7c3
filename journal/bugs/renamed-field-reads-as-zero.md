# A renamed field of a stored row was read as zero

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.4.0.

## How it showed

A queue stored a payment of 700. The next version of its application called the field `cents` in place of `amount`.
It deployed, and the call that settled the queue was Committed with an amount of 0.

## The cause

`Json.readStored` skipped unknown fields, so that one can be dropped, and took a missing number for zero, so that one can
be added. A rename is both at once.

## The fix

One object may have undeclared fields or lack fields, but not both. `WholeObject` checks that for Jackson, and the fast path
leaves such an object to Jackson. A rename is declared with `@JsonAlias` and a drop with `@JsonIgnoreProperties`. Both are
Jackson's and work on 0.4.0 too, so an application can get ready before the upgrade.

Tidemark's own formats, and events in the client, never rename a field and must read those of later releases. They use
`Json.readKnown`, which has the former rule.

| Other option | Why not |
| --- | --- |
| Refuse every missing number | Adding a field would break, and a renamed string would still read as `null` |
| Suspect only missing primitives | A renamed `Long limit` would read as "no limit" |
| Suspect only fields of a like type | It misses a rename that changes the type too, and is harder to explain |
| Check at deployment | A table does not name its rows' type. Only an index's extractor sees the rows then |

## The test

`StoredRowTest`, and `RefusalsTest.aCallThatReadsARenamedFieldFails`. The queue gave 0 on a node of 0.4.0.

## What it cost

Nulls are not stored. So a row with a dropped field and a `null` looks like a rename, and fails until the drop is declared.
The same can meet an older version after `app activate`, on a row with a newer field.

A record with either annotation leaves the fast path.

A swap that was declared with two aliases also read wrongly, since Jackson prefers a field's own name to another's alias. So did one field that took another's former name. Both are now errors.

Three cases escape. Two fields that swap names with no alias are the same class as two that change places, which must go on working. A `getAmount()` that stays behind made `amount` a field of the
type, until a [second fix](annotations-hide-a-renamed-field.md). And Jackson runs the constructor before the check, so what that throws on a zero comes first.

## Failed tries and wrong guesses

The first try found the object in a second parse, by the parser's path. Jackson replays a record's unknown fields from a
buffer whose path is one level too deep if the first of them is an object or an array.

A field that a getter only writes was expected to count as declared. For a record, Jackson reports it as unknown.
