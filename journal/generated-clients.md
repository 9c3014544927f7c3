# Generated clients

**Decided:** the check generates a client from `openapi.yaml` and pays with it. Streams also come as single pages, and quoted numbers are unquoted at the HTTPS port.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Two validators accepted the contract of 0.2.0, but nobody had run it through a generator. No TypeScript client could be made, and the Java client's `put` wrote an empty value.

## What only running the client showed

| Tried | Result with OpenAPI Generator 7.27 |
| --- | --- |
| `format: binary` for the body of `put`, the textbook cure | The Java method takes a file, and its code sends the file's *name* as JSON. A check of its signature passes. The body is now a plain string |
| YAML aliases for the 35 ledger operations' parameters | The generator refuses a file with more than 50 aliases |
| One new body without a schema, in another change | Again no TypeScript client. `GeneratedClientIT` now guards that |

A generated client reads a whole body before it returns, so it can never follow a stream. A limit on a stream's length would not help, since its lines are no JSON document. Hence `/page`.
The TypeScript client was compiled and made a payment once. The check only generates it, which spares the build a second package manager.

## Amounts as strings

| Option | Why not |
| --- | --- |
| Take `"5"` for a number everywhere | The manual promises that a value of another type is refused |
| A flag that travels with the request | It would have to enter the proposals, the batch's own parsing and the fingerprint. Otherwise a resend with numbers is another request |
| Unquote every string of digits | A message of `"5"` is text |

So the HTTPS port walks the arguments beside the procedure's type, and overwrites the two quotes with blanks. Fingerprints ignore blanks, and nothing behind the port has changed. A call without `numbers=strings` pays nothing for this.
