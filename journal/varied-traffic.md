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
