# The service file killed a node that was saving its commits, and kept the logbook in a cache

Kind: loss. State: fixed.

## Who found it

A model that reviewed release 0.2.0. It compared the unit with the manual of systemd.

## How it showed

It was reasoned, and not seen. A node that waits for room to save its commits would get SIGKILL after 90 s. `systemctl clean` would delete the logbook,
so that an old disk went unnoticed. A node that failed five times in 10 s would stay down, and none could read `~/.aws`.

## The cause

The unit left the time limit of a stop and the limit on starts at their defaults, hid all home folders, and offered the logbook only its cache folder.

## The fix

Both limits are off, home folders are read-only, and the logbook has a state folder of its own. The price is that stopping a hung node now takes `systemctl kill`.
The two state folders are still on one volume unless the operator mounts the data apart.

## The test

`ServiceFileTest` pins the settings, and `LogbookTest` the move from the old folder. No node was run under systemd.
