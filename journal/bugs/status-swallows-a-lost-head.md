# A status call replaced a lost head without an error

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** After `recover` had given up a bank's write, the bank's first call was `GET /v1/status`. It got new heads, and then read the older
value with no error.

**Cause.** A list named the requests that wait for heads, and all others were exempt, among them digests, trees, policies, notaries and backups. An
exempt reply still carried new heads if the shown one had been given up.

**Fix.** The list names the exceptions, which are the node's status and the calls that end a stop. Only a reply that says `LOST` replaces a head that
was given up.

**Test.** `EveryCall` takes its cases from the service's descriptor. `HeadsIT` runs it with a contradicted head, and `SetBackClusterIT` with one that
was given up.

**Cost.** A digest, a backup or an archive's sync fails for a caller whose head the node lacks. The command line has `--no-heads`.
