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

## Beyond one transaction

The close must see all positions at one ID, so at first it was one transaction. By arithmetic that held about 500,000 positions, and payments between banks waited for a rerun whose time grew with them.

| Option | Why not |
| --- | --- |
| The leader reads the positions from history, and stores them later | A restore or a new disk has no history, and the cycle would then lack its gains for good |
| Large networks' payments always add to a counter for their cycle | Two more adds for every payment, a third stored form, and the cycle in which they begin still needs one look at all positions |
| Refuse payments until a close of several transactions has ended | It stops the network for seconds |
| **Payments count their moves only until a position has been stored** | Chosen. It is `Closing` |

The close stores the pages of the first 20,000 positions, and notes the next bank in a row of settings. A payment that moves a later position also adds to a counter beside it, so the value at the close is the position less that counter.
The leader's sweep stores 20,000 more each second, and deletes their counters. A query reckons what is not stored yet in the same way, so no answer depends on how far the sweep has come.

- Every payment between banks looks that row up. The look-up of the rules beside it is 0.6% of an executor's samples. A field in the rules' own row would cost nothing, but each change of it would be an event for every bank.
- After the close, a position that stood at zero cannot be told from one that began since. So the later pages leave out positions that neither had nor gained anything.
- A gain beyond 64 bits can no longer decline a close that has happened. It is stored wrapped around, and the query declines.
- An audit leaves the last cycle out while it is being stored, and the next close waits. An embedded store has no sweep, so its owner calls `ledger.finish_close`.

On one node with 56,000 positions, a close took 78 ms, and the next was taken 2 s later. That is one run.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "Tables":

- In `l.cycle`: With over 5,000 positions, the gains and the positions at the close are in *pages*, whose keys go on with a line feed.
