# Benchmarks that cannot be tuned to, or passed by losing rows

**Decided:** a run checks payment rows as well as balances, uses the client's default limits, and can draw its traffic from the seed and run it on a plain application.
**Still holds:** yes.
**Superseded by:** nothing.

A run compared only balances. A store that lost every payment row and every rewritten record would have passed.

| Way to check the rows | Why not, or why |
| --- | --- |
| Keep every order, and look each up | Memory grows with the run, and drivers would have to exchange it all |
| Keep a sample of orders | A row's key depends on the ledger's format, which was about to change |
| A count and a sum of hashes for each bank, from the replies and again from a scan | Chosen. It takes 16 bytes a bank and adds up across drivers. The hash covers the ID, so a row under another transaction shows too |

Rewrites do not add up, as only the last one stays. One account in sixteen is followed by its last ID and
the hash of its details. `--check-rows` exists because reading back ten million payments takes longer than writing them.

`--vary` prints its draw as ordinary options, so a bad shape can be repeated and then narrowed down one option
at a time. It changes the banks' shares of writes but not of accounts, so that one load of accounts serves
every seed. It has no values of a megabyte yet, since the ledger's details end at 8 KiB.

The example application is carried as a resource. On the class path, every node would have loaded it.

Half of the banks now send random UUIDs. They are chosen by the parity of the bits of their number, since
plain parity already decides their region.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [benchmarks.md](../docs/internals/benchmarks.md), "The traffic":

| Part | Default |
| --- | --- |
| Banks | 180, with Zipf 1.0 shares. Every other one is in the first region, and half send random UUIDs as request IDs |
| Accounts | 2 million, with details of 200 B to 4 KB, mean 1,333 B, half compressible |
| Writes | 70% transfers, 12% holds, 10% captures, 2% releases, 4% nettings of 3 to 20 legs, 2% rewrites of details; a netting over all banks every 10 s |
| Declines; duplicates | 1%; 0.5%, half of which race their original |
| Messages | 200 B; 2.4 KB for 5% |
| Skew | Zipf 0.8 over scattered accounts, drifting. 5% of writes touch one of 8 hot accounts, which move every 10 s |
| Reads | 10 for 100 writes, half of them committed, in the bank's region |
| Arrivals | Poisson clumps from one bank, of 3 writes on average |
| Connections | 2,000 to all nodes together. A client holds one to each node, so about 285 carry writes; `--connections-to-leader` makes that 2,000. If the driver's limit on open files is too low for that, each bank's further clients connect only within their region, which `connections` shows |

`--vary` draws another shape from the seed, and prints it as options; one that you give yourself stands.
The first region sends 30 to 80% of the writes and the largest bank, which is in any region, 5 to 40%. Skew is 0.5 to 1.1, with up
to 20% on hot accounts. Up to 35% of writes are rewrites, of up to 4 KB, and up to 20% ask for their Pending ID. Messages,
reads, clumps, pulses, request IDs, connections and a local cluster's links vary too.

Most of those rewrites are *revisions*: calls that read 1 to 20 skewed documents, which all banks share, and rewrite up to three of them. One in 5,000 writes
up to 1 MB. A document exists from its first rewrite on. On nodes without the example jar, rewrites of accounts' details stand in for them.

`--application example` runs the same orders and checks on an application in a jar, `testing/example-bank`,
which keeps its rows as JSON and uses only what [the manual](../docs/procedures.md) shows. A local cluster loads it
by itself. For other nodes, `tidemark bench example-jar FILE` writes the jar.

`--role operator` gives the banks' certificates that role, so that every write enters the [audit trail](../docs/audit-trail.md). The ledger lets no operator pay, so
this runs on the example; compare it with `--application example`.
