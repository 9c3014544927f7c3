# Closing a cycle with many positions

## The problem

An independent tester (a model) gave 180 banks with long names 100 currencies each. Every close was then refused: its one row of gains took 1,062,034 bytes. With 1,400 banks and 18 currencies it read over 50,000 keys, two for each position. Positions are never deleted, so no cycle could ever close again.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Payments add to a counter for their cycle | Each payment must first read which cycle that is |
| The close writes only its name, and gains are summed from the record | Only a query on a node has the record's index. `ledger.cycle` also answers as a call, and `liquidity` needs the last close |
| Refuse the account that would pass a limit | The limit stays near 25,000 |
| A row of gains for each bank, beside `l.po-closed` | That table alone takes a write for each position that moved, so 50,000 would still end all closes. Payments wait for those writes |
| **Pages of gains and closing positions** | Chosen |

## The choice

A page has about 500 positions and whole banks, and names each bank once. A close reads the last cycle's pages and the positions, and writes a key for each page. `Transaction.scanPage` counts the positions as bytes and not as keys, which is safe since a scan is validated by its range.

Pages lie in `l.cycle`, so that an audit needs no table that an older node lacks. Networks of up to 5,000 positions keep the single row and `l.po-closed`, which programs may read. That writer has to stay anyway while a node of 0.4.0 remains. The first close with pages empties `l.po-closed`, so that nobody reads a stale figure.

## What still limits it

The close is one transaction, since it must see all positions at one ID. By arithmetic, the 64 MiB that it may read hold about 500,000 positions; the test has 54,000. Payments between banks wait for its rerun, whose time grows with the positions. Only reading old versions inside a procedure would make that constant.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "Tables":

- In `l.cycle`: With over 5,000 positions, the gains and the positions at the close are in *pages*, whose keys go on with a line feed.
