openapi: 3.1.0
info:
  title: Tidemark
  version: "1"
  description: |
    The HTTPS interface, which api.md explains. Any node takes any request. An unknown parameter or
    field is an error. HTTP 200 on a write does not mean that it took effect: read `status` and
    `declined`.

    Every read and write takes the headers `Tidemark-Head` and `Tidemark-Signed-Head`, and its reply may
    have them, as described at `/v1/head`. Send back whatever you last got in each.

    The header `Tidemark-Client` names your program, so that its current reads include its Pending writes.
    If one of those is undone, they fail with `ROLLED_BACK` until you send that `txid` in `Tidemark-Noticed`.
servers:
  - url: https://{node}
    variables:
      node: {default: "localhost:7400"}
security:
  - certificate: []

paths:
  /v1/kv/{table}/{key}:
    parameters:
      - $ref: "#/components/parameters/Table"
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Keys"
    put:
      operationId: put
      summary: Sets a key. The first write creates the table.
      parameters: &writing
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
      requestBody:
        required: true
        description: The value, which is any bytes. A generated client takes text here, and any bytes in `commit`.
        content:
          # With `format: binary`, OpenAPI Generator's Java client sends a file's name, not its bytes.
          application/octet-stream: {schema: {type: string}, example: hello}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}
    get:
      operationId: get
      summary: Reads a key. One that is absent gives 404, with `as_of`.
      parameters: &reading
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: >
            The value. With `Accept: application/octet-stream` it comes bare, and the other fields in
            the headers `Tidemark-Version`, `Tidemark-As-Of` and `Tidemark-Committed`.
          content:
            application/json:
              schema:
                type: object
                required: [value, version, as_of, committed]
                properties:
                  value: {$ref: "#/components/schemas/Bytes"}
                  version: {$ref: "#/components/schemas/TxId"}
                  as_of: {$ref: "#/components/schemas/TxId"}
                  committed: {$ref: "#/components/schemas/Committed"}
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete
      summary: Deletes a key.
      parameters: *writing
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/{procedure}:
    post:
      operationId: call
      summary: Runs a procedure as a transaction.
      parameters:
        - {name: procedure, in: path, required: true, schema: {type: string}, example: ledger.transfer}
        - $ref: "#/components/parameters/Numbers"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
      requestBody:
        content:
          application/json:
            schema: {description: The procedure's arguments.}
            example: {from: north/payroll, to: south/alice, amount: 12500, currency: EUR}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/calls:
    post:
      operationId: calls
      summary: Runs up to 10,000 calls, each as a transaction of its own, and answers once all are final.
      description: They may take effect in any order. One that is refused spoils no other, and a resend repeats none.
      parameters:
        - $ref: "#/components/parameters/Numbers"
        - $ref: "#/components/parameters/FirstAttempt"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Calls"}
            example:
              calls:
                - {request_id: pay-17, procedure: ledger.transfer, arguments: {from: north/payroll, to: south/alice, amount: 12500, currency: EUR}}
                - {request_id: open-18, procedure: ledger.open, arguments: {accounts: [{account: north/savings, currency: EUR, balance: 0}]}}
                - {request_id: typo-19, procedure: ledger.transfer, arguments: {sum: 1}}
      responses:
        "200":
          description: Each call's outcome, in their order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CallResults"}
        default: {$ref: "#/components/responses/Error"}

  /v1/commit:
    post:
      operationId: commit
      summary: A client transaction. It takes effect only if all that it read is still so.
      parameters: *writing
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Commit"}
            example:
              reads: [{table: notes, key: eA==}]
              ranges: [{table: notes, from: eA==, to: eQ==}]
              mutations:
                - {table: notes, key: YQ==, put: bmV3}
                - {table: notes, key: Yg==, delete: true}
                - {table: notes, key: bg==, add: {delta: 5, min: 0, max: 100}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/request/{request_id}:
    get:
      operationId: lookUp
      summary: What became of the caller's own request. 404 is "not yet", and 410 "too old to tell".
      parameters:
        - $ref: "#/components/parameters/Numbers"
        - $ref: "#/components/parameters/RequestId"
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/request/{request_id}/cancel:
    post:
      operationId: cancel
      summary: Makes sure that a request never runs, unless it has.
      parameters:
        - $ref: "#/components/parameters/Numbers"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/FirstAttempt"
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/tx/{txid}:
    get:
      operationId: transactionStatus
      summary: The status of any transaction.
      parameters:
        - {name: txid, in: path, required: true, schema: {$ref: "#/components/schemas/TxId"}}
        - name: wait
          in: query
          description: Holds the reply for up to 8 s while the status is Pending.
          schema: {type: string, enum: [final]}
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [txid, status]
                properties:
                  txid: {$ref: "#/components/schemas/TxId"}
                  status: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/get:
    post:
      operationId: getAll
      summary: Reads several keys at one version.
      parameters: *reading
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                keys:
                  type: array
                  items:
                    type: object
                    required: [table, key]
                    properties:
                      table: {type: string}
                      key: {$ref: "#/components/schemas/Bytes"}
            example: {keys: [{table: notes, key: Z3JlZXRpbmc=}, {table: notes, key: eA==}]}
      responses:
        "200":
          description: One value for each key, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [values, as_of, committed]
                properties:
                  values: {type: array, items: {$ref: "#/components/schemas/Value"}}
                  as_of: {$ref: "#/components/schemas/TxId"}
                  committed: {$ref: "#/components/schemas/Committed"}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/{procedure}:
    post:
      operationId: query
      summary: Runs a procedure that only reads, at one version and with no transaction.
      parameters:
        - {name: procedure, in: path, required: true, schema: {type: string}, example: sys.hot}
        - $ref: "#/components/parameters/Numbers"
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
      requestBody:
        content:
          application/json:
            schema: {description: The query's arguments.}
            example: {}
      responses:
        "200":
          description: What it answered.
          content:
            application/json:
              schema:
                type: object
                required: [result, declined, as_of, committed]
                properties:
                  result: {description: "Its result, or the reason that it declined."}
                  declined: {type: boolean}
                  as_of: {$ref: "#/components/schemas/TxId"}
                  committed: {$ref: "#/components/schemas/Committed"}
        default: {$ref: "#/components/responses/Error"}

  /v1/scan/{table}:
    get:
      operationId: scan
      summary: Reads a page of a table in key order, or in reverse.
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/Reverse"
        - name: skip_archived
          in: query
          description: Leaves out rows that are only in the archive, in place of `TOO_OLD`.
          schema: {type: boolean}
          example: true
        - name: appended_after
          in: query
          description: Of a record table, only the rows appended after this Committed transaction.
          schema: {$ref: "#/components/schemas/TxId"}
        - name: appended_through
          in: query
          description: Of a record table, only the rows appended up to and including this Committed transaction.
          schema: {$ref: "#/components/schemas/TxId"}
        - $ref: "#/components/parameters/Keys"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Next"
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
      responses: &page
        "200":
          description: A page. It may be short, or empty, and still have a `next`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Page"}
        default: {$ref: "#/components/responses/Error"}

  /v1/index/{table}/{index}:
    get:
      operationId: scanIndex
      summary: Reads a page of the rows under a range of index keys, by index key and then by their own keys.
      description: The ledger's own index takes no range.
      parameters:
        - {name: table, in: path, required: true, schema: {type: string}, example: l.ho}
        - {name: index, in: path, required: true, schema: {type: string}, example: l.payee}
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/Reverse"
        - $ref: "#/components/parameters/Keys"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Next"
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
      responses: *page

  /v1/index/{table}/{index}/{key}:
    get:
      operationId: readIndex
      summary: Reads a page of the rows under one index key.
      parameters:
        - {name: table, in: path, required: true, schema: {type: string}, example: l.ho}
        - {name: index, in: path, required: true, schema: {type: string}, example: l.payee}
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Reverse"
        - $ref: "#/components/parameters/Keys"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Next"
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
      responses: *page

  /v1/tables:
    get:
      operationId: listTables
      summary: The tables that the caller may read, by name, 1,000 to a page.
      parameters:
        - $ref: "#/components/parameters/At"
        - {name: next, in: query, description: The `next` of the page before., schema: {type: string}}
      responses:
        "200":
          description: A page. Without `at`, it includes all that was Committed before the request.
          content:
            application/json:
              schema:
                type: object
                required: [tables, declared, as_of]
                properties:
                  tables: {type: array, items: {type: string}}
                  declared:
                    type: array
                    description: Those of `tables` that are not plain tables.
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        layout: {type: string, enum: [SMALL, LARGE, APPEND, RECORD]}
                        indexes: {type: array, items: {type: string}}
                  next: {type: string}
                  as_of: {$ref: "#/components/schemas/TxId"}
        default: {$ref: "#/components/responses/Error"}

  /v1/history/{table}/{key}:
    get:
      operationId: history
      summary: A key's committed changes, newest first.
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Keys"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: A page of changes. Continue with `at` set to `next`.
          content:
            application/json:
              schema:
                type: object
                required: [changes, as_of]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Value"}}
                  next: {$ref: "#/components/schemas/TxId"}
                  as_of: {$ref: "#/components/schemas/TxId"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feed:
    get:
      operationId: feed
      summary: Follows committed transactions in ID order.
      parameters: &following
        - name: after
          in: query
          description: The `through` of the last page. Without it, the feed starts now.
          schema: {$ref: "#/components/schemas/TxId"}
        - {name: tables, in: query, description: Separated by commas., schema: {type: string}, example: notes}
        - name: appends_only
          in: query
          description: Goes on where the archive has only the rows of record tables, in place of `TOO_OLD`.
          schema: {type: boolean}
          example: true
      responses:
        "200":
          description: One page a line, without end. If it fails midway, the last line is an `Error`.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/FeedPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feed/page:
    get:
      operationId: feedPage
      summary: The feed's next page, for a client that cannot read a stream. It waits a few seconds for a transaction.
      parameters: *following
      responses:
        "200":
          description: The page, which may be empty. Continue with `after` set to its `through`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FeedPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/ledger/events:
    get:
      operationId: events
      summary: Follows the caller's payments, nettings, holds, limits and closes, in commit order.
      description: Any application that declares events has them under its own name, in place of `ledger`.
      parameters: &hearing
        - name: after
          in: query
          description: The `cursor` of the last line, from any node, or a transaction's ID. Without it, the events start now.
          schema: {type: string}
        - name: numbers
          in: query
          description: Gives numbers as strings.
          schema: {type: string, enum: [strings]}
      responses:
        "200":
          description: One event a line, without end. If it fails midway, the last line is an `Error`.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/LedgerEvent"}
        default: {$ref: "#/components/responses/Error"}

  /v1/ledger/events/page:
    get:
      operationId: eventsPage
      summary: The caller's next events, for a client that cannot read a stream. It waits a few seconds for one.
      parameters: *hearing
      responses:
        "200":
          description: The events, which may be none. Continue with `after` set to `cursor`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/pins:
    post:
      operationId: pin
      summary: Keeps a committed version readable on this node.
      parameters:
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/Lease"
      responses: &pinned
        "200":
          description: The pin.
          content:
            application/json:
              schema:
                type: object
                required: [pin_id]
                properties:
                  pin_id: {type: integer, format: int64}
                  at: {$ref: "#/components/schemas/TxId"}
                  lease_ms: {type: integer}
        default: {$ref: "#/components/responses/Error"}

  /v1/pins/{pin_id}:
    parameters:
      - {name: pin_id, in: path, required: true, schema: {type: integer, format: int64}}
    put:
      operationId: renewPin
      summary: Starts a pin's lease again.
      parameters:
        - $ref: "#/components/parameters/Lease"
      responses: *pinned
    delete:
      operationId: releasePin
      summary: Releases a pin.
      responses: *pinned

  /v1/receipts/{txid}:
    get:
      operationId: receipt
      summary: Proofs of the record rows of a Committed transaction that the caller may read.
      parameters:
        - {name: txid, in: path, required: true, schema: {$ref: "#/components/schemas/TxId"}}
        - {name: from, in: query, description: The `next` of the page before., schema: {type: integer}, example: 0}
        - name: notaries
          in: query
          description: Identities, with commas between them, whose notaries must have signed too. With `NAME:KEY_ID`, only that key counts.
          schema: {type: string}
        - {name: notary_quorum, in: query, description: "How many of those are enough. 0 is all.", schema: {type: integer}, example: 0}
        - name: under
          in: query
          description: How the key starts, to find a row of release 0.1.0 among more than five million.
          schema: {type: string}
          example: north/south/
      responses:
        "200":
          description: The receipt. It is 404 if the transaction has no such row.
          content:
            application/json:
              schema:
                type: object
                required: [txid, proofs]
                properties:
                  txid: {$ref: "#/components/schemas/TxId"}
                  proofs: {type: array, items: {type: string}, description: A C2SP tlog-proof for each of up to 256 rows.}
                  next: {type: integer, description: Present if more rows follow.}
        default: {$ref: "#/components/responses/Error"}

  /v1/receipt-policy:
    get:
      operationId: receiptPolicy
      summary: The keys and the quorum that verify receipts.
      parameters:
        - {name: after_signers, in: query, description: The number of the signers that the caller has pinned., schema: {type: integer}, example: 1}
      responses:
        "200":
          description: The policy.
          content:
            application/json:
              schema:
                type: object
                required: [policy, present, hand_overs]
                properties:
                  policy: {type: string, description: A C2SP tlog-policy.}
                  present: &namedSigners
                    type: object
                    required: [signers, note]
                    properties:
                      signers: {type: string, description: "The voters' keys, as JSON."}
                      note: {type: string, description: A head that names that JSON by its hash.}
                  hand_overs:
                    type: array
                    description: The changes since `after_signers`, each signed by a majority of the signers before it.
                    items: *namedSigners
        default: {$ref: "#/components/responses/Error"}

  /v1/tree:
    get:
      operationId: tree
      summary: The head that a notary signs next.
      parameters:
        - {name: from_size, in: query, description: The size of the tree that it signed last., schema: {type: integer}, example: 1}
      responses:
        "200":
          description: The head, and the proof that it continues the earlier tree.
          content:
            application/json:
              schema:
                type: object
                required: [head, consistency]
                properties:
                  head: *namedSigners
                  consistency: {type: array, items: {type: string}, description: "RFC 9162's consistency proof, as hashes in Base64."}
        default: {$ref: "#/components/responses/Error"}

  /v1/notarise:
    post:
      operationId: notarise
      summary: Hands in a notary's cosignature, for the receipts that ask for it.
      requestBody:
        description: A recent head with the line `tidemark/notary/NAME`, where NAME is the caller's.
        content:
          text/plain:
            schema: {type: string}
            example: "tidemark/..."
      responses:
        "200":
          description: The nodes have it for as long as the head is recent.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}

  /v1/head:
    get:
      operationId: head
      summary: A signed head that reaches all that this node has reported Committed.
      parameters:
        - name: Tidemark-Head
          in: header
          description: If the cluster lacks this head, the request fails with `LOST`.
          schema: {type: string}
        - name: Tidemark-Signed-Head
          in: header
          description: If the cluster lacks this head, it stops.
          schema: {type: string}
      responses:
        "200":
          description: The head. A node that has none to give answers 404.
          headers:
            Tidemark-Head:
              description: The newest head, unsigned. On every reply, unless a shown head was not found.
              schema: {type: string}
            Tidemark-Signed-Head:
              description: The note in Base64. On other replies only if the request showed an older one.
              schema: {type: string}
          content:
            application/json:
              schema:
                type: object
                required: [epoch, committed, signer, note]
                properties:
                  epoch: {type: string, description: "The history's ID, a slash, and the term of its last recovery or 0."}
                  committed: {$ref: "#/components/schemas/TxId"}
                  signer: {type: string}
                  note: {type: string, description: "A C2SP checkpoint, as formats.md describes."}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: nodeStatus
      summary: What this node knows. It answers without a majority.
      parameters:
        - {name: traffic, in: query, description: Adds counts by identity and by procedure., schema: {type: boolean}, example: true}
      responses:
        "200":
          description: "`NodeStatus` in admin.proto has every field."
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
                required: [node, role, leader, term, writable]
                properties:
                  node: {type: string}
                  role: {type: string}
                  leader: {type: string, description: Empty when none is known.}
                  term: {type: integer, format: int64}
                  applied: {$ref: "#/components/schemas/TxId"}
                  committed: {$ref: "#/components/schemas/TxId"}
                  writable: {type: boolean}
                  failures_survivable: {type: integer}
                  limited_by: {type: string}
                  unmet:
                    type: array
                    description: The checks of /readyz that the node fails now.
                    items:
                      type: object
                      properties:
                        check: {type: string}
                        blocks: {type: string, enum: [voting, reads, writes]}
                        reason: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/digest:
    get:
      operationId: digest
      summary: Hashes the whole state at a version. For administrators and auditors.
      parameters:
        - $ref: "#/components/parameters/At"
      responses:
        "200":
          description: The hash.
          content:
            application/json:
              schema:
                type: object
                required: [at, digest, keys]
                properties:
                  at: {$ref: "#/components/schemas/TxId"}
                  digest: {type: string, pattern: "^[0-9a-f]+$"}
                  keys: {type: integer, format: int64}
                  record_files: {type: array, items: {}, description: "Only of use to `tidemark compare`."}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup:
    get:
      operationId: backup
      summary: Streams a backup. For administrators.
      parameters:
        - $ref: "#/components/parameters/At"
      responses:
        "200":
          description: The backup file.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}

  /v1/archive/sync:
    post:
      operationId: syncArchive
      summary: Has the log archived at once, and reads back all that a restore needs. After `UNAVAILABLE`, ask again. For administrators.
      parameters:
        - name: through
          in: query
          description: Without it, all that was Committed before the request.
          schema: {$ref: "#/components/schemas/TxId"}
      responses:
        "200":
          description: How far the archive is known to reach.
          content:
            application/json:
              schema:
                type: object
                required: [through]
                properties:
                  through: {$ref: "#/components/schemas/TxId"}
        default: {$ref: "#/components/responses/Error"}

  /v1/revoke:
    post:
      operationId: revoke
      summary: Shuts out one certificate, or every certificate of an identity. For administrators.
      description: It is answered once no node shows that caller data, which takes 11 s if one is out of reach.
      parameters:
        - {name: serial, in: query, description: In hexadecimal., schema: {type: string}}
        - {name: name, in: query, schema: {type: string}, example: bank-999}
        - {name: confirm, in: query, description: "In place of both. Says that no revocation is missing after a recovery, so that all clients are served again.", schema: {type: boolean}, example: false}
      responses: &done
        "200":
          description: What was done, in words.
          content:
            application/json:
              schema:
                type: object
                required: [message]
                properties:
                  message: {type: string}
                  generation: {type: integer, description: Only of use after a change of members.}
                  note: {type: string, description: Empty for these requests.}
        default: {$ref: "#/components/responses/Error"}

  /v1/recover:
    post:
      operationId: recover
      summary: Vouches for this node's disk after a lost majority. For administrators.
      parameters:
        - {name: accept_risk, in: query, required: true, schema: {type: boolean, enum: [true]}}
        - {name: nodes, in: query, description: "The voters to go on with, with commas between. Without it, all.", schema: {type: string}}
        - {name: revoked, in: query, description: "Revocations that must outlast the loss, with commas between: serial numbers, and name/NAME.", schema: {type: string}}
        - {name: give_up, in: query, description: "The proved commits to lose, with commas between: the last missing ID in each term.", schema: {type: string}}
        - {name: keep, in: query, description: "The end of the best log, as a refusal names it, to commit its entries that are in doubt.", schema: {type: string}}
      responses: *done

  /v1/archive/waive:
    post:
      operationId: waiveArchive
      summary: Lets this node go on after a restart though it cannot reach the archive. Send it to every node. For administrators.
      responses: *done

  /v1/transfer-leader:
    post:
      operationId: transferLeader
      summary: Hands leadership over. For administrators.
      parameters:
        - {name: to, in: query, description: "Without it, the best placed follower.", schema: {type: string}}
      responses: *done

  # The ledger's calls and queries, which ledger.md explains. They use no YAML aliases, since
  # OpenAPI Generator refuses a file with more than 50.
  /v1/call/ledger.transfer:
    post:
      operationId: ledgerTransfer
      tags: [ledger]
      summary: Pays from available funds.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.hold:
    post:
      operationId: ledgerHold
      tags: [ledger]
      summary: Sets funds aside.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.capture:
    post:
      operationId: ledgerCapture
      tags: [ledger]
      summary: Pays all or part of a hold.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Capture"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.release:
    post:
      operationId: ledgerRelease
      tags: [ledger]
      summary: Gives back what is left of a hold.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.expire:
    post:
      operationId: ledgerExpire
      tags: [ledger]
      summary: Gives back a hold whose time has passed.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.net:
    post:
      operationId: ledgerNet
      tags: [ledger]
      summary: Applies all legs or none.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Netting"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.batch:
    post:
      operationId: ledgerBatch
      tags: [ledger]
      summary: Runs several calls, all or none.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.open:
    post:
      operationId: ledgerOpen
      tags: [ledger]
      summary: Opens accounts, all or none.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Open"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.check_open:
    post:
      operationId: ledgerCheckOpen
      tags: [ledger]
      summary: Says which accounts an `open` would conflict with.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Open"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.amend:
    post:
      operationId: ledgerAmend
      tags: [ledger]
      summary: Replaces accounts' details.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Amend"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.grant:
    post:
      operationId: ledgerGrant
      tags: [ledger]
      summary: Lets another member or an application use accounts.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.fund:
    post:
      operationId: ledgerFund
      tags: [ledger]
      summary: Brings money in.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fund"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.defund:
    post:
      operationId: ledgerDefund
      tags: [ledger]
      summary: Takes money out.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fund"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.limit:
    post:
      operationId: ledgerLimit
      tags: [ledger]
      summary: Sets an account's credit.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreditLimit"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.freeze:
    post:
      operationId: ledgerFreeze
      tags: [ledger]
      summary: Stops or allows a bank's debits.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Freeze"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.policy:
    post:
      operationId: ledgerPolicy
      tags: [ledger]
      summary: Names the procedure that can decline members' payments.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.cutoff:
    post:
      operationId: ledgerCutoff
      tags: [ledger]
      summary: Declines members' payments from a time on.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Cutoff"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/call/ledger.close:
    post:
      operationId: ledgerClose
      tags: [ledger]
      summary: Ends the cycle.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/FirstAttempt"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Close"}}}}
      responses: {"200": {$ref: "#/components/responses/Written"}, default: {$ref: "#/components/responses/Error"}}

  /v1/query/ledger.account:
    post:
      operationId: ledgerAccount
      tags: [ledger]
      summary: One account's funds and details.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AccountQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/AccountAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.balances:
    post:
      operationId: ledgerBalances
      tags: [ledger]
      summary: A bank's accounts.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/HoldingsQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/BalancesAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.placed_holds:
    post:
      operationId: ledgerPlacedHolds
      tags: [ledger]
      summary: The open holds on a bank's accounts.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/HoldingsQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/PlacedHoldsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.holds:
    post:
      operationId: ledgerHolds
      tags: [ledger]
      summary: The first open holds in a bank's favour.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BankQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/HoldsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.positions:
    post:
      operationId: ledgerPositions
      tags: [ledger]
      summary: A bank's position in each currency.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BankQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/PositionsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.liquidity:
    post:
      operationId: ledgerLiquidity
      tags: [ledger]
      summary: Each bank's funds, summed over its accounts.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LiquidityQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/LiquidityAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.cycle:
    post:
      operationId: ledgerCycle
      tags: [ledger]
      summary: A closed cycle, with each bank's gain.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CycleQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/CycleAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.cycles:
    post:
      operationId: ledgerCycles
      tags: [ledger]
      summary: The closed cycles, newest first.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CyclesQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/CyclesAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.payment:
    post:
      operationId: ledgerPayment
      tags: [ledger]
      summary: One payment by its transaction, or a page of those that have a reference.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/PaymentAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.payments:
    post:
      operationId: ledgerPayments
      tags: [ledger]
      summary: The payments from one bank to another.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentsQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/PaymentsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.ended_holds:
    post:
      operationId: ledgerEndedHolds
      tags: [ledger]
      summary: How the holds between two banks ended.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/EndedHoldsQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/EndedHoldsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.nettings:
    post:
      operationId: ledgerNettings
      tags: [ledger]
      summary: A bank's legs of nettings.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NettingsQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/NettingsAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.statement:
    post:
      operationId: ledgerStatement
      tags: [ledger]
      summary: An account's or a bank's entries.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StatementQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/StatementAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.check_net:
    post:
      operationId: ledgerCheckNet
      tags: [ledger]
      summary: What a netting would come to now.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Netting"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/CheckNetAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.banks:
    post:
      operationId: ledgerBanks
      tags: [ledger]
      summary: The banks that have accounts.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/BanksAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.rules:
    post:
      operationId: ledgerRules
      tags: [ledger]
      summary: The policy and the cut-off.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/RulesAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/query/ledger.may_spend:
    post:
      operationId: ledgerMaySpend
      tags: [ledger]
      summary: Whether the caller may debit an account.
      parameters:
        - $ref: "#/components/parameters/View"
        - $ref: "#/components/parameters/At"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Numbers"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AccountQuery"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/MaySpendAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    certificate:
      type: mutualTLS
      description: A client certificate from the cluster's authority.

  parameters:
    Table: {name: table, in: path, required: true, schema: {type: string}, example: notes}
    Key: {name: key, in: path, required: true, description: It may contain slashes., schema: {type: string}, example: greeting}
    Prefix: {name: prefix, in: query, schema: {type: string}, example: g}
    From: {name: from, in: query, description: The least key., schema: {type: string}, example: a}
    To: {name: to, in: query, description: Every key is below this., schema: {type: string}, example: z}
    Reverse: {name: reverse, in: query, description: From the greatest key down., schema: {type: boolean}, example: true}
    RequestId: {name: request_id, in: path, required: true, schema: {type: string, maxLength: 128}}
    Keys:
      name: keys
      in: query
      description: How the keys in this URL are written.
      schema: {type: string, enum: [text, base64], default: text}
    Wait:
      name: wait
      in: query
      description: Reply when the status is final, or as soon as the write has an ID. The second needs the header `Tidemark-Client`.
      schema: {type: string, enum: [committed, pending], default: committed}
    Numbers:
      name: numbers
      in: query
      description: Quotes the numbers in `result` and `short`, and takes quoted numbers in the arguments.
      schema: {type: string, enum: [strings]}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        The request ID, without quotes. Sent twice under one ID, a write takes effect once.
        Use only ASCII and no question mark. A generated client may send one for any other letter, so it is refused.
      schema: {type: string, minLength: 1, maxLength: 128, pattern: "^[ ->@-~]+$"}
    FirstAttempt:
      name: Tidemark-First-Attempt-Ms
      in: header
      description: When this ID was first sent, in milliseconds since 1970.
      schema: {type: integer, format: int64}
    View:
      name: view
      in: query
      schema: {type: string, enum: [current, committed, linearizable], default: current}
    At: {name: at, in: query, description: Exactly this version., schema: {$ref: "#/components/schemas/TxId"}}
    After: {name: after, in: query, description: A version that includes this one., schema: {$ref: "#/components/schemas/TxId"}}
    Limit: {name: limit, in: query, schema: {type: integer, maximum: 10000, default: 1000}, example: 1}
    Next:
      name: next
      in: query
      description: The `next` of the page before. Set `at` to its `as_of`.
      schema: {$ref: "#/components/schemas/Bytes"}
      example: YQA=
    Lease: {name: lease_ms, in: query, schema: {type: integer, maximum: 600000, default: 60000}, example: 30000}

  responses:
    Written:
      description: The write has an ID.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Write"}
    Error:
      description: api.md says what to do about each error.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}

  schemas:
    TxId: {type: string, pattern: "^[0-9]+\\.[0-9]+$", description: "TERM.SEQNO"}
    Bytes: {type: string, contentEncoding: base64}
    Status: {type: string, enum: [Pending, Committed, Invalid]}
    Committed: {type: boolean, description: False means "not known to be committed on this node yet".}
    Write:
      type: object
      required: [status, result, declined, duplicate]
      properties: &write
        txid: {$ref: "#/components/schemas/TxId"}
        status: {$ref: "#/components/schemas/Status"}
        result: {description: "The procedure's result, or `{\"declined\": REASON}`, or null."}
        declined: {type: boolean}
        duplicate: {type: boolean, description: This is the outcome of an earlier attempt.}
        cancelled: {type: boolean, description: The request never ran and never will.}
        cancelled_for: {type: string, description: "The identity whose request is cancelled. Another's with the same ID can still run."}
        declined_call: {type: integer, description: "Which call of a declined batch is the reason, from 0."}
        short:
          type: array
          description: The counters that made the procedure decline, and how much each lacked.
          items: {$ref: "#/components/schemas/Shortfall"}
    Commit:
      type: object
      properties:
        reads:
          type: array
          items:
            type: object
            required: [table, key]
            properties:
              table: {type: string}
              key: {$ref: "#/components/schemas/Bytes"}
              version: {$ref: "#/components/schemas/TxId", description: Left out if the key was absent.}
        ranges:
          type: array
          description: Each must hold no key but those in `reads`.
          items:
            type: object
            required: [table]
            properties:
              table: {type: string}
              from: {$ref: "#/components/schemas/Bytes"}
              to: {$ref: "#/components/schemas/Bytes"}
        mutations:
          type: array
          items:
            type: object
            description: It has one of `put`, `delete` and `add`.
            required: [table, key]
            properties:
              table: {type: string}
              key: {$ref: "#/components/schemas/Bytes"}
              put: {$ref: "#/components/schemas/Bytes"}
              delete: {type: boolean}
              add:
                type: object
                properties:
                  delta: {type: integer, format: int64}
                  min: {type: integer, format: int64}
                  max: {type: integer, format: int64}
    Value:
      type: object
      required: [found, value]
      properties:
        found: {type: boolean}
        value: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/TxId"}
    Page:
      type: object
      required: [rows, as_of, committed]
      properties:
        rows:
          type: array
          items:
            type: object
            required: [key, value, version]
            properties:
              key: {$ref: "#/components/schemas/Bytes"}
              value: {$ref: "#/components/schemas/Bytes"}
              version: {$ref: "#/components/schemas/TxId"}
        next: {$ref: "#/components/schemas/Bytes"}
        archived_through: {$ref: "#/components/schemas/TxId"}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    LedgerEvent:
      type: object
      description: A `heartbeat` has a cursor, and perhaps a head. Every other type has `txid` and `at_ms`. Skip the types that you do not know.
      required: [type, cursor]
      properties:
        type:
          type: string
          examples: [payment, netting, hold, hold_ended, funding, limit, freeze, rules, close, heartbeat]
        cursor: {type: string, description: Resumes just after this line.}
        head: {type: string, description: "In a `heartbeat`, an unsigned head that reaches the cursor, if the request showed a head."}
        signed_head: {type: string, description: "In a `heartbeat`, a newer signed head, if the request showed a signed one."}
        txid: {$ref: "#/components/schemas/TxId"}
        at_ms: {type: integer, format: int64}
        from: {type: string, description: The paying account of a `payment` or a `hold`.}
        to: {type: string, description: The account that is paid.}
        amount: {type: integer, format: int64, description: "What was paid or funded, or is held now."}
        currency: {type: string}
        message: {type: string}
        sender: {type: string, description: "Who sent a `payment`, `netting`, `hold_ended` or `funding`."}
        request_id: {type: string}
        request_id_base64: {$ref: "#/components/schemas/Bytes"}
        hold: {type: string, description: "The name of a `hold`, or of the one that ended or was captured."}
        expires_at_ms: {type: integer, format: int64}
        how: {type: string, enum: [captured, released, expired]}
        returned: {type: integer, format: int64, description: What the end of a hold gave back to the payer.}
        bank: {type: string, description: That of a `netting` or a `freeze`.}
        legs:
          type: array
          description: Up to 64 of the bank's own legs of a `netting`.
          items: {$ref: "#/components/schemas/Leg"}
        account: {type: string, description: That of a `funding` or a `limit`.}
        reference: {type: string}
        opening: {type: boolean, description: Whether a `funding` is the account's opening balance.}
        credit: {type: integer, format: int64}
        frozen: {type: boolean}
        cycle: {type: string, description: The cycle that a `close` ends.}
        previous: {type: string, description: The cycle before it.}
        controller: {type: string, description: That of a `hold`.}
        policy: {type: string}
        cutoff: {$ref: "#/components/schemas/Cutoff"}
    FeedPage:
      type: object
      required: [transactions, through]
      properties:
        head: {type: string, description: "An unsigned head that reaches `through`, if the request showed a head."}
        signed_head: {type: string, description: "A newer signed head, if the request showed a signed one."}
        through: {$ref: "#/components/schemas/TxId"}
        transactions:
          type: array
          items:
            type: object
            required: [txid, changes]
            properties:
              txid: {$ref: "#/components/schemas/TxId"}
              time_ms: {type: integer, format: int64}
              procedure: {type: string}
              caller: {type: string}
              role: {type: string}
              request_id: {type: string}
              request_id_base64: {$ref: "#/components/schemas/Bytes"}
              outcome: {$ref: "#/components/schemas/Write"}
              changes:
                type: array
                items:
                  type: object
                  required: [table, key, value, deleted]
                  properties:
                    table: {type: string}
                    key: {$ref: "#/components/schemas/Bytes"}
                    value: {$ref: "#/components/schemas/Bytes"}
                    deleted: {type: boolean}
    Error:
      type: object
      required: [error, message, retryable]
      properties: &error
        error:
          type: string
          enum: [BAD_REQUEST, FORBIDDEN, NOT_FOUND, CONFLICT, ROLLED_BACK, TOO_OLD, LOST, TOO_LARGE,
                 REQUEST_ID_REUSED, REQUEST_EXPIRED, PROCEDURE_FAILED, OVERLOADED, UNAVAILABLE, UNKNOWN]
        message: {type: string}
        retryable: {type: boolean}
        retry_after_ms: {type: integer}
        outcome:
          type: string
          enum: [refused, unknown]
          description: On a write. Unless it is `refused`, send the write again under the same ID.
        txid: {$ref: "#/components/schemas/TxId"}
        oldest_available: {$ref: "#/components/schemas/TxId"}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
        last_known:
          type: object
          properties:
            term: {type: integer, format: int64}
            applied: {$ref: "#/components/schemas/TxId"}
            committed: {$ref: "#/components/schemas/TxId"}
    Calls:
      type: object
      required: [calls]
      properties:
        calls: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Call"}}
    Call:
      type: object
      required: [request_id, procedure]
      properties:
        request_id: {type: string, minLength: 1, maxLength: 128}
        procedure: {type: string}
        arguments: {description: The procedure's arguments.}
    CallResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/CallResult"}}
    CallResult:
      type: object
      description: Either the fields of a `Write`, with `status`, or those of an `Error`, with `error`.
      properties:
        <<: [*write, *error]
    Time: {type: string, description: "As 2030-01-31T08:00:00Z."}
    EventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/LedgerEvent"}}
        cursor: {type: string}
    Shortfall:
      type: object
      required: [key, amount]
      properties:
        key: {type: string}
        amount: {type: integer, format: int64}
    Transfer:
      type: object
      required: [from, to, amount, currency]
      properties:
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        message: {type: string}
        reference: {type: string, minLength: 1, maxLength: 255}
    Hold:
      type: object
      required: [hold, from, to, amount, currency]
      properties:
        hold: {type: string}
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        expires_at_ms: {type: integer, format: int64}
        message: {type: string}
        reference: {type: string, minLength: 1, maxLength: 255}
        controller: {type: string}
    Capture:
      type: object
      required: [hold]
      properties:
        hold: {type: string}
        amount: {type: integer, format: int64}
        release_rest: {type: boolean}
        message: {type: string}
        reference: {type: string, minLength: 1, maxLength: 255}
    Release:
      type: object
      required: [hold]
      properties:
        hold: {type: string}
    Leg:
      type: object
      required: [account, amount]
      properties:
        account: {type: string}
        amount: {type: integer, format: int64}
    Netting:
      type: object
      required: [currency, legs]
      properties:
        currency: {type: string}
        legs: {type: array, items: {$ref: "#/components/schemas/Leg"}}
        message: {type: string}
        reference: {type: string, minLength: 1, maxLength: 255}
    NewAccount:
      type: object
      required: [account, currency, balance]
      properties:
        account: {type: string}
        currency: {type: string}
        balance: {type: integer, format: int64}
        details: {type: string}
    Open:
      type: object
      required: [accounts]
      properties:
        accounts: {type: array, items: {$ref: "#/components/schemas/NewAccount"}}
    Amendment:
      type: object
      required: [account, details]
      properties:
        account: {type: string}
        details: {type: string}
        if_revision: {type: integer, format: int64}
    Amend:
      type: object
      required: [changes]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Amendment"}}
    Grant:
      type: object
      required: [grantee, level]
      properties:
        grantee: {type: string}
        level: {type: string, enum: [none, read, spend]}
        account: {type: string}
    BatchCall:
      type: object
      required: [procedure, arguments]
      properties:
        procedure: {type: string}
        arguments: {description: That procedure's arguments.}
    Batch:
      type: object
      required: [calls]
      properties:
        calls: {type: array, items: {$ref: "#/components/schemas/BatchCall"}}
    Fund:
      type: object
      required: [account, amount, currency]
      properties:
        account: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        reference: {type: string}
    CreditLimit:
      type: object
      required: [account, credit]
      properties:
        account: {type: string}
        credit: {type: integer, format: int64}
    Freeze:
      type: object
      required: [bank, frozen]
      properties:
        bank: {type: string}
        frozen: {type: boolean}
    Policy:
      type: object
      properties:
        procedure: {type: string}
    Cutoff:
      type: object
      properties:
        at_ms: {type: integer, format: int64}
        until_ms: {type: integer, format: int64}
    Close:
      type: object
      required: [cycle]
      properties:
        cycle: {type: string}
    AccountQuery:
      type: object
      required: [account]
      properties:
        account: {type: string}
    BankQuery:
      type: object
      required: [bank]
      properties:
        bank: {type: string}
    HoldingsQuery:
      type: object
      required: [bank]
      properties:
        bank: {type: string}
        cursor: {$ref: "#/components/schemas/Bytes"}
    CycleQuery:
      type: object
      required: [cycle]
      properties:
        cycle: {type: string}
        bank: {type: string}
    CyclesQuery:
      type: object
      properties:
        cursor: {$ref: "#/components/schemas/Bytes"}
    PaymentQuery:
      type: object
      description: Give `txid` or `reference`.
      properties:
        txid: {$ref: "#/components/schemas/TxId"}
        bank: {type: string}
        index: {type: integer}
        reference: {type: string}
        cursor: {$ref: "#/components/schemas/Bytes"}
    StatementQuery:
      type: object
      properties:
        account: {type: string}
        bank: {type: string}
        cycle: {type: string}
        after_cycle: {type: string}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        cursor: {$ref: "#/components/schemas/Bytes"}
        limit: {type: integer}
    PaymentsQuery:
      type: object
      required: [payer, payee]
      properties:
        payer: {type: string}
        payee: {type: string}
        since_ms: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Bytes"}
        follow: {type: boolean}
    EndedHoldsQuery:
      type: object
      required: [payer, payee]
      properties:
        payer: {type: string}
        payee: {type: string}
        since_ms: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Bytes"}
    NettingsQuery:
      type: object
      required: [bank]
      properties:
        bank: {type: string}
        since_ms: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Bytes"}
    LiquidityQuery:
      type: object
      properties:
        bank: {type: string}
        cursor: {$ref: "#/components/schemas/Bytes"}
    Origin:
      type: object
      required: [at_ms, sender]
      properties:
        at_ms: {type: integer, format: int64}
        sender: {type: string}
        request_id: {type: string}
        request_id_base64: {$ref: "#/components/schemas/Bytes"}
    Payment:
      type: object
      required: [origin, from, to, amount, currency]
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        hold: {type: string}
        message: {type: string}
        reference: {type: string}
        txid: {$ref: "#/components/schemas/TxId"}
    NettingShare:
      type: object
      required: [origin, party, currency, legs]
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        party: {type: string}
        currency: {type: string}
        legs: {type: array, items: {$ref: "#/components/schemas/Leg"}}
        message: {type: string}
        reference: {type: string}
        txid: {$ref: "#/components/schemas/TxId"}
    EndedHold:
      type: object
      required: [origin, hold, how, returned]
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        hold: {type: string}
        how: {type: string, enum: [captured, released, expired]}
        returned: {type: integer, format: int64}
        txid: {$ref: "#/components/schemas/TxId"}
    Balance:
      type: object
      required: [account, currency, balance, available, held]
      properties:
        account: {type: string}
        currency: {type: string}
        balance: {type: integer, format: int64}
        available: {type: integer, format: int64}
        held: {type: integer, format: int64}
        credit: {type: integer, format: int64}
    ClosedCycle:
      type: object
      required: [cycle, txid, closed_at_ms]
      properties:
        cycle: {type: string}
        txid: {$ref: "#/components/schemas/TxId"}
        previous_txid: {$ref: "#/components/schemas/TxId"}
        closed_at_ms: {type: integer, format: int64}
    StatementEntry:
      type: object
      required: [txid, account, amount, currency, kind, at_ms, sender]
      properties:
        txid: {$ref: "#/components/schemas/TxId"}
        account: {type: string}
        amount: {type: integer, format: int64}
        balance: {type: integer, format: int64}
        currency: {type: string}
        kind: {type: string}
        counterparty: {type: string}
        at_ms: {type: integer, format: int64}
        sender: {type: string}
        request_id: {type: string}
        message: {type: string}
        reference: {type: string}
    Liquidity:
      type: object
      required: [bank, currency, frozen]
      properties:
        bank: {type: string}
        currency: {type: string}
        balance: {type: integer, format: int64}
        held: {type: integer, format: int64}
        credit: {type: integer, format: int64}
        available: {type: integer, format: int64}
        gain: {type: integer, format: int64}
        frozen: {type: boolean}
    # A query's result has only `declined` if it declined, and otherwise never that.
    AccountAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/AccountResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    AccountResult:
      type: object
      properties:
        account: {type: string}
        currency: {type: string}
        balance: {type: integer, format: int64}
        available: {type: integer, format: int64}
        held: {type: integer, format: int64}
        revision: {type: integer, format: int64}
        details: {type: string}
        credit: {type: integer, format: int64}
        frozen: {type: boolean}
        declined: {type: string}
    BalancesAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/BalancesResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    BalancesResult:
      type: object
      properties:
        balances: {type: array, items: {$ref: "#/components/schemas/Balance"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    PlacedHoldsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/PlacedHoldsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    PlacedHoldsResult:
      type: object
      properties:
        holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    HoldsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/HoldsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    HoldsResult:
      type: object
      properties:
        holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        more: {type: boolean}
        declined: {type: string}
    PositionsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/PositionsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    PositionsResult:
      type: object
      properties:
        bank: {type: string}
        positions: {type: object, additionalProperties: {type: integer, format: int64}}
        declined: {type: string}
    LiquidityAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/LiquidityResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    LiquidityResult:
      type: object
      properties:
        liquidity: {type: array, items: {$ref: "#/components/schemas/Liquidity"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    CycleAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/CycleResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    CycleResult:
      type: object
      properties:
        cycle: {type: string}
        txid: {$ref: "#/components/schemas/TxId"}
        previous_txid: {$ref: "#/components/schemas/TxId"}
        closed_at_ms: {type: integer, format: int64}
        positions: {type: object, additionalProperties: {type: object, additionalProperties: {type: integer, format: int64}}}
        declined: {type: string}
    CyclesAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/CyclesResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    CyclesResult:
      type: object
      properties:
        cycles: {type: array, items: {$ref: "#/components/schemas/ClosedCycle"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    PaymentAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/PaymentResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    PaymentResult:
      type: object
      properties:
        txid: {$ref: "#/components/schemas/TxId"}
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        hold: {type: string}
        message: {type: string}
        reference: {type: string}
        origin: {$ref: "#/components/schemas/Origin"}
        count: {type: integer}
        payments: {type: array, description: The answer to a `reference`., items: {$ref: "#/components/schemas/PaymentMatch"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        given_up: {type: boolean}
        declined: {type: string}
    PaymentMatch:
      type: object
      required: [txid, kind, currency, reference, origin]
      properties:
        txid: {$ref: "#/components/schemas/TxId"}
        kind: {type: string, examples: [transfer, capture, netting]}
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {type: string}
        hold: {type: string}
        party: {type: string}
        legs: {type: array, items: {$ref: "#/components/schemas/Leg"}}
        message: {type: string}
        reference: {type: string}
        origin: {$ref: "#/components/schemas/Origin"}
        more_legs: {type: boolean, description: "True if the legs do not fit in one page, and the next match has more of them."}
    PaymentsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/PaymentsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    PaymentsResult:
      type: object
      properties:
        payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    EndedHoldsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/EndedHoldsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    EndedHoldsResult:
      type: object
      properties:
        holds: {type: array, items: {$ref: "#/components/schemas/EndedHold"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    NettingsAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/NettingsResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    NettingsResult:
      type: object
      properties:
        nettings: {type: array, items: {$ref: "#/components/schemas/NettingShare"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        declined: {type: string}
    StatementAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/StatementResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    StatementResult:
      type: object
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/StatementEntry"}}
        next: {$ref: "#/components/schemas/Bytes"}
        more: {type: boolean}
        opening: {type: object, additionalProperties: {type: integer, format: int64}}
        closing: {type: object, additionalProperties: {type: integer, format: int64}}
        provisional: {type: boolean}
        declined: {type: string}
    CheckNetAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/CheckNetResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    CheckNetResult:
      type: object
      properties:
        settles: {type: boolean}
        reason: {type: string}
        account: {type: string}
        short: {type: array, items: {$ref: "#/components/schemas/Shortfall"}}
        declined: {type: string}
    BanksAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/BanksResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    BanksResult:
      type: object
      properties:
        banks: {type: array, items: {type: string}}
        declined: {type: string}
    RulesAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {$ref: "#/components/schemas/RulesResult"}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
    RulesResult:
      type: object
      properties:
        policy: {type: string}
        cutoff: {$ref: "#/components/schemas/Cutoff"}
        declined: {type: string}
    MaySpendAnswer:
      type: object
      required: [result, declined, as_of, committed]
      properties:
        result: {type: boolean}
        declined: {type: boolean}
        as_of: {$ref: "#/components/schemas/TxId"}
        committed: {$ref: "#/components/schemas/Committed"}
