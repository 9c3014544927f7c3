# `recover` gave up a node that the operator had named, and with it a Committed write

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at a67a63e. It still showed at 9bd4e92, where the ID answered `LOST` instead of Invalid.

**How it showed.** Five nodes lose power; a-5 is gone and a-3 is empty. a-4 holds the last commit and answers the administrator, but not on
its peer port. `recover` with all four names printed "the roll call goes on without a-4, a-5" three times, and then failed on a-4.

**Cause.** The request carried no names. Each node gave up whoever was silent at that instant, and one node acted before the next was asked.

**Fix.** The request names the survivors. A node refuses unless they are exactly the voters that answer it, are a majority, and have something to
go on from. Before it changes anything it has each of them make the same check. With no names, as over HTTPS in 0.1.0, nobody is given up.

Reading the code showed a second way: the operator's leave never ended. A member that was given up stayed ignored when it came back,
and a disk that was emptied afterwards was vouched for too. The leave now holds for the boots that answered, and ends when one of them
restarts or a member that was given up answers.

**Tests.** `RecoverTest`. It uses the new call, so it was seen to fail with the checks taken out rather than on the old code.

**Cost.** A program that calls `/v1/recover` or `Admin.recover` to give a member up must now name the others.

**Wrong guess.** The reproduction first seemed to hold on 0.2.0, because it looked only for Invalid. Its log showed the key gone.
