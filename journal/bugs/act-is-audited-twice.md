# One act had two rows in the audit trail

Kind: wrong answer. State: fixed.

## Who found it

A model that hunted races in the tests reasoned it. The manual was then changed to allow it. An independent tester (a model) showed it on release 0.5.0.

## How it showed

While the nodes paused in turn for 0.15 s, ten exports made 15 rows.

## The cause

The client resends whatever a silent node holds. Each node gave the act a key of its own time and a random number.

## The fix

The client gives each act a dated ID, in the new field `Request.act_id`. A node takes the row's time from it, and the rest of the key from a hash of the ID, the certificate and the act. Nodes already skip a row whose key is Committed.

The caller is the one who is audited, so the ID must not let it hide anything. The hash covers the act's details, and is kept whole: with the usual 64 bits, a harmless act with the same key could be found. A date that is over a minute from the node's clock is ignored.

| Other option | Why not |
| --- | --- |
| Never resend an act while its node is connected | A revocation would wait 10 s for a frozen leader, and a node that restarts would still add its row |
| Keep the node's time, and search the trail for the ID | It scans a busy table, and two nodes may search at once |

The first version gave a random key to an attempt whose key was already open on its node, and took that for rare. The tester's load then made 13 rows of ten exports: when nodes pause in turn, a resend comes round to the first node again.
The second still made 11. An export is reported in steps, which each had an ID, and one node finished the export in a step after which another needed one more. The steps now share an ID.

## The tests

`AuditTrailTest.anActThatIsSentToTwoNodesHasOneRowAndItsIdHidesNoOtherAct`, and `ReadsTest.eachAttemptOfAnActHasItsIdAndTheNextActAnother`. `TrustIT` exports through all nodes again.

## What it cost

An administrator can misdate a row by a minute, and can merge repeats of the very same act within that time. The row's transaction still gives its true place.
If two nodes commit the row at the same moment, the later one's name and outcome stand. A node of 0.5.0 ignores the ID.
A report that takes over 40 s renews its ID, and can still get two rows if a resend of its last steps spans that moment.
