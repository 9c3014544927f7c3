# The lead moved with no fault

Kind: stall. State: fixed, but for one move where a load fills the links between lone voters.

## Who found it

Runs of releases 0.4.0 and 0.5.0 on seven virtual machines.

## How it showed

The lead went to a region 89 ms away for "its own processor is slow", and came back 2 s later as "nearer to a majority". It moved up to four times in 25 s, and even on an idle cluster.

## The cause

The rule for pauses looked at 0.16 s, and gave the distance almost no weight. The rule for distance knew nothing of why the lead had left. The rule for engines took any load that filled half of the window for a fault.

## The fix

[One estimate](../one-estimate-of-the-wait.md) replaces those rules.

## The test

`NoisyHostsTest`, which had 24 to 27 moves. Four cases of `SteadyLeadTest` fail with the earlier rules too: a starved region, the return from the centre, an engine that is behind but moves, and full links.

## What it cost

A starved leader stays for longer. The first version also [stayed on a bad host](../one-estimate-of-the-wait.md#a-host-that-stays-bad) for good. The decision's page has the figures, and the failed tries.
