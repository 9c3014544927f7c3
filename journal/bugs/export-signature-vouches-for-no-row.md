# An export's signature vouched for no row

Kind: security. State: fixed.

**Found by** a model that read what the manual admits.

**How it showed.** On a real node, an auditor had a made-up hash signed. So whoever could export could have an edited export pass its check.

**Cause.** The command makes an export, and the node signed only that it had been told that hash.

**Fix.** Nodes read the same rows again, and sign their hash too. The check makes that hash from the files, and makes each line again from its row, so that `text` and `decoded` cannot be edited alone.

A large state takes hours to read, and its node may fail meanwhile. So each request reads for a second, and the reply is a signed note of the place and the running hash. Any node goes on from that, and none keeps anything.

| Rejected, by reasoning | Why |
| --- | --- |
| The node makes the files' own hashes | Their lines need the ledger's decoders, which the server does not depend on |
| The node's digest of its state | It covers request IDs and indexes, and lacks the archived rows |
| A signature on each page of a scan | The check would have to prove that the pages leave nothing out, from a note for every 2 MiB |

**Tests.** `ApplicationDataIT.noNodeSignsAnExportThatItsRowsDoNotGive`, which was a known issue, and `ApplicationDataIT.anEditedExportFailsItsCheckThoughItsAuthorHasItSignedAgain`.

**Cost.** Nodes read every row twice, and a check parses every line. An export that is stopped during the second reading begins that again. The command of 0.3.0 can no longer finish an export on an upgraded node, since a forger could pose as it.
Exports that 0.3.0 signed still pass, and the check says that the node took the caller's word.
