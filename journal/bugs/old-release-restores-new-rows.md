# An older release restored rows that it could not read

Kind: a missing refusal. State: fixed.

## Who found it

An independent tester (a model), on real nodes of releases 0.4.0 and 0.5.0.

## How it showed

Release 0.4.0 restored a backup and an archive of 0.5.0, and took the archive over. Its statements then failed, and its audit trail gave raw bytes.

## The cause

Release 0.5.0 added kinds of row. It raised the state's format and the protocol, and a restore keeps neither.

## The fix

Backups have format 4 and chunks format 2, with the layouts unchanged, from the list of members on by which a cluster goes over to 0.6.0. Until then 0.5.0 must read them.

| Other option | Why not |
| --- | --- |
| Go by what the node knows at the moment | A backup's header is signed, so one that went on across the switch would be spoilt. Two nodes could also encode one chunk differently |
| A list of row formats in each header | Earlier releases refuse only by the number, so that had to rise anyway |

## The test

`RoundsTest.chunksKeepOutEarlierReleasesOnlyOnceNoNodeCanGoBack`.

## What it cost

Release 0.5.0 refuses them too, though it could read their rows. What 0.5.0 itself has stored stays unmarked.
