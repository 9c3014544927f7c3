# A search by reference gave one netting several times

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank with 100 legs in a netting searched for its reference, and got two matches, of -640 and -360. Nothing marked them as parts.

**The cause.** A party's legs are stored in rows of 64, and `ReferenceSearch` made a match of each row. Its own test expected two matches for 128 legs.

**The fix.** A row that directly follows a full row of the same share is joined to it. A match that passes a call's result has a page to itself, since a search is always a query.
10,000 legs with the longest names pass even a query's megabyte. Only then does a share go on in the next match, and `more_legs` says so.

**What that broke.** Two nettings in one batch were joined if they had the same reference, message and currency, only one party, and the first had a multiple of 64 legs. A second tester showed that on a real node.
A full row that ends its share now says so. Its count of legs is a varint with one byte too many, which every reader of 0.5.0 and `verify_receipt.py` take for the same number. So the mark needs no new format, and is written from the first upgraded node on. It costs one byte in such a row.
Rows that 0.5.0 has stored cannot be mended: two nettings of 64 legs and one of 128 left the same bytes. The sum is right either way.

| Try at that case | Why not |
| --- | --- |
| End a share where its legs sum to zero | One netting of paired legs would be split again, which is far likelier |
| End such a share with an empty row | Every such netting would get an empty event, also outside a batch |
| A new format byte for a row that goes on | It would have to wait for the last member's upgrade, and every outside reader of receipts would refuse it |

**The test.** `ReferenceSearchTest.eachNettingOfABatchIsFoundOnceForEachParty`, `twoNettingsOfOnePartyStayApartThoughTheFirstFillsItsRows` and `aShareThatNoPageCanHoldSaysThatItGoesOn`.
