# Further promises: clients, the ledger, procedures and the embedded store

- L1. An undated request ID prevents a duplicate for good; a UUID of version 7 or `YYYY-MM-DD/...` gets `REQUEST_EXPIRED` once older than the retention. (transactions.md)
- L2. A resend whose JSON is only spaced or ordered otherwise is the same request; other arguments, reads or writes get `REQUEST_ID_REUSED`. (transactions.md)
- L3. The resend of a call that only read, with a result over 1 KiB, reads again, and gets `REQUEST_EXPIRED` if it would now write. (transactions.md)
- L4. A refusal that is not to be retried, `CONFLICT` included, rests only on Committed state. (transactions.md)
- L5. A look-up by request ID gives the caller's own reply, linearizably, and runs nothing; 404 is "not yet" and 410 "too old to tell". (api.md)
- L6. A cancel gives the reply if the request has run; otherwise every later attempt is declined with `request_cancelled`. (api.md)
- L7. A misspelt `Idempotency-Key`, that header on a gRPC write, a `lease_ms` over 600,000 and a feed of an application's undeclared table are refused. (CHANGELOG.md)
- L8. JSON of the wrong type is refused, such as a number for a string or an enum. (CHANGELOG.md)
- L9. `?numbers=strings` quotes the numbers in `result` and `short`, also for queries and look-ups. (api.md)
- L10. A get with `Accept: application/octet-stream` gives the bare value, with its version in headers. (api.md)
- L11. Scans and index ranges go in either direction, with keys at least `from` and below `to`. (api.md)
- L12. `GET /v1/tables` shows a member only tables that it may read under its name, and plain ones only if it has rows there. (api.md)
- L13. A gRPC connection's current read fails once with `ROLLED_BACK` after its own write became Invalid, and so does `transact`. (CHANGELOG.md)
- L14. A feed sends a page at least every 3 s, and fails with `UNAVAILABLE` on a node that cannot move it on. (api.md)
- L15. The feed gives `caller`, `role`, `request_id` and `outcome` only to that caller, auditors and admins, with declines and cancellations unless tables are named. (api.md)
- L16. A scan of a record table takes `appended_after` and `appended_through`; retired rows are read from the archive or give `TOO_OLD`. (api.md)
- L17. `openapi.yaml` has every parameter and field of HTTPS. (api.md)
- L18. After a restore, an ID whose writes were lost gets `LOST`. (api.md)
- L19. A session that keeps to `write_credit` is not refused for load; compressed messages are refused. (api.md, limits.md)
- L20. Reads apply the newest committed grants and revocations, so rights are never older than the data. (security.md)
- L21. After an unanswered attempt, `submit` returns only once the write is Committed. (client.md)
- L22. A Pending handle fails with `UNKNOWN` if the client is closed or shut out. (client.md)
- L23. `transact(requestId, body)` can be repeated: it returns a duplicate, or fails with `REQUEST_ID_REUSED`. Its reads share its timeout. (client.md)
- L24. `ROLLED_BACK` comes once for each term that lost the client's writes, and an abandoned read does not use it up. (client.md)
- L25. With `confirmOnceReadable`, a write is Committed only once its node shows it; `after(TxId.ZERO)` waits for nothing. (client.md)
- L26. A feed's `poll` throws `TOO_OLD` only if no node has the position, and can be called again after `UNAVAILABLE`. (client.md)
- L27. The Java client and the ledger's records run on Java 17. (client.md)
- L28. Exit code 7 says that a write took effect but its output was lost, or that an import stopped midway. (cli.md)
- L29. The command line says Committed only once that node's reads show the write. (cli.md)
- L30. `tidemark request` says what became of a request, and `--cancel` makes sure that it never runs. (cli.md)
- L31. `top` and `hot` show a member only its own. (cli.md, procedures.md)
- L32. An import stops at an amount that spills into the next column, a debit, `GBp`, an account above the header, or a bank that resembles a known one. (cli.md)
- L33. An import leaves open accounts as they are; one opened with another currency or balance is a bad row, and then nothing is opened. (cli.md)
- L34. `export` writes every table at one version, with the same hash from any node, resumes after a stop, and `--check` finds any change. (export.md)
- L35. A hold's name stays taken for the request retention after it ends. (ledger.md)
- L36. An expired hold lapses within about a second, and for a day still answers as expired. (ledger.md)
- L37. A capture that gets its ID after the expiry, by the leader's clock, is declined. (ledger.md)
- L38. `batch` runs up to 1,000 calls but `close`, all or none; an account needs funds only for the sum. (ledger.md)
- L39. `fund` and `defund` move money outside the positions; credit and held funds cannot leave. (ledger.md)
- L40. `limit` lets a balance fall that far below zero; lowering it below its use only stops debits. (ledger.md)
- L41. `freeze` declines the bank's debits: captures, nettings and `defund` too. (ledger.md)
- L42. `close` ends a cycle and moves no balance; a cycle's gains sum to zero, and a bank's over all cycles to its position. (ledger.md)
- L43. `none` with no account withdraws every grant; lowering one under a wider grant is declined with `wider_grant`. (ledger.md)
- L44. A `spend` grant ends when its owner is revoked by name, and members' payments to that bank are declined. (ledger.md)
- L45. A grant on one account opens `account`, and that account's rows in `payments` and `holds`, and nothing else. (ledger.md)
- L46. Records are in commit order, and a listing's last `next` later gets exactly what has happened since; a cursor that is ahead or rolled back gets `UNAVAILABLE`. (ledger.md)
- L47. `check_net` says whether a netting settles now, and `check_open` which accounts conflict. (ledger.md)
- L48. `nettings` gives a bank its own legs; an operator's message stays with the operator. (ledger.md)
- L49. A statement has every entry of its span, with opening and closing balances; adjacent spans neither miss nor share an entry. (ledger.md)
- L50. In a statement's CSV, control characters are escaped and text that does not start with a letter gets an apostrophe. (ledger.md)
- L51. After `insufficient_funds`, `short` names the first 200 accounts that lacked funds. (ledger.md)
- L52. `overflow` is a decline's reason only if there is no other, so that it tells nothing of another's counter. (ledger.md, transactions.md)
- L53. An operator reads only positions, funding, cycles, nettings, a frozen bank's balances and holds, and a netting's shortfalls; it can release any hold. (ledger.md)
- L54. The example gateway pays through a failover and reconciles. (ledger.md)
- L55. A query only reads, on any node and in any view; at an earlier ID it runs the version active then, and a member must also be allowed to ask it now. (procedures.md)
- L56. `tx.call` runs another procedure in the same transaction, up to 16 deep; its decline or failure is the whole transaction's. (procedures.md)
- L57. `tx.append` never conflicts, and each owner's rows are in commit order. (procedures.md)
- L58. `tx.remember` keeps a key for one to two request retentions; sweeps call a procedure for each row that falls due. (procedures.md)
- L59. `tx.hasPassed` makes a call run again if the deadline passes before it gets its ID. (transactions.md)
- L60. `Tuple` builds printable keys that sort as their parts do. (procedures.md)
- L61. Only the version of an application that the log names runs; its indexes are built first, and an unsound upgrade is refused. (procedures.md)
- L62. `System.exit` in a jar is `PROCEDURE_FAILED`; a call that stopped one node is refused by the others for a day. (transactions.md)
- L63. `table drop` deletes only a table that no active version declares, and never a record table. (procedures.md)
- L64. A procedure's error text is cut to 4,096 characters, and a query's result may be 1 MiB. (limits.md)
- L65. If the embedded store's `commit()` throws, it can be called again, and `rollback()` refuses meanwhile. (transactions.md)
- L66. The embedded store keeps only `db/` and `tidemark.*` in its folder, and refuses one that is open already or lacks a commit. (transactions.md)
- L67. The embedded store counts only what is on disk as committed, and refuses a version that was rolled back, also after reopening. (transactions.md, CHANGELOG.md)
- L68. Opening the embedded store builds the indexes if its tables or jars have changed. (transactions.md)
