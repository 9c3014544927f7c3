# A call ran again without end, and held up the writers of its table

Kind: crash or hang. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A procedure tested deadlines that lay closer together than one run took. The leader had run it thousands of times after 45 s, and other writers of the table waited for seconds.

## Cause

Nothing bounded the runs of one call. Reservations end a run of bad luck with keys, but cannot hold back the time or a setting.

## Fix

A call that has lost eight reruns, and has been losing for longer than a run's time limit, gets `OVERLOADED`. A count alone would refuse quick calls that are merely unlucky, and an age alone those that waited in a long line.

## Test

`EndlessRerunsTest`.

## Cost

Each attempt can still slow the table's writers for those 5 s. An embedded store refuses such a call too.
