# A search by reference gave one netting several times

Kind: wrong answer. State: fixed, but for a rarer case that the fix has brought.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank with 100 legs in a netting searched for its reference, and got two matches, of -640 and -360. Nothing marked them as parts.

**The cause.** A party's legs are stored in rows of 64, and `ReferenceSearch` made a match of each row. Its own test expected two matches for 128 legs.

**The fix.** A row that directly follows a full row of the same share is joined to it. A match that passes a call's result has a page to itself, since a search is always a query.
10,000 legs with the longest names pass even a query's megabyte. Only then does a share go on in the next match, and `more_legs` says so.

Two nettings in one batch are still joined if they have the same reference, message and currency, only one party, and the first has a multiple of 64 legs. The rows do not tell them apart, and the sum is right.
A second tester showed that on a real node, and it is [a known issue](../../docs/known-issues.md#wrong-answers). The fix stays, since the old bug met every share of over 64 legs.

| Try at that case | Why not |
| --- | --- |
| End a share where its legs sum to zero | One netting of paired legs would be split again, which is far likelier |
| End such a share with an empty row | Every such netting would get an empty event, also outside a batch |
| A row that says that it goes on | It is right, and needs a new format of row. Not built yet |

**The test.** `ReferenceSearchTest.eachNettingOfABatchIsFoundOnceForEachParty` and `aShareThatNoPageCanHoldSaysThatItGoesOn`.
