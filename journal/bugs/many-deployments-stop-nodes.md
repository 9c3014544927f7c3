# Enough deployments stopped every node, and kept them from starting

Kind: crash or hang. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

At the eighth deployment of a jar of 125 applications, all nodes exited because a frame was over 64 KiB, and again after a restart.

## Cause

Each node told its peers every held version of every application, in one frame.

## Fix

`Announcement` fills one frame in order of need: all listed versions, up to 128 suspects, the versions in use, and then others. The message is unchanged, so 0.3.0 reads it. A list that is too long for it is refused at the start, and 0.3.0 could not run one either.

## Test

`AnnouncementTest`.

## Cost

With several hundred pairs of application and version, a leader may not hear of an old version that only its peers hold, or may hear of it for only some of its applications. Deploy that jar again instead of activating it.

## What is left

A node keeps the classes of every version that it has loaded until it restarts, and its status lists them all.
