# The work after the commit, in short turns

**Decided:** the drain writes its rows in turns of about 2 ms, and still shows them five times a second. A flush spreads lost time over all that is left of it.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

At 90,000 a second the drain ran for 58 ms in every 200, and a flush in steps of up to 17 ms. The slowest 1% of writes [came in stretches](commit-path.md), and nobody knew which thread caused them.

## What the slowest writes coincide with

A throw-away build switched all nodes of [the rig](rig.md) between three variants within one run of 95 s, on a quiet 32-core virtual machine (AMD EPYC, family 25). Every thread's time was read each 7 ms.

| All work after the commit | Excess p50; p99, ms | The median slot's p99 |
| --- | --- | --- |
| As it was | 5.5; 15.7 | 14.9 |
| In turns of 0.6 ms | 4.9; 14.8 | 13.1 |
| Paused, which is the ceiling | 4.9; 12.8 | 12.1 |
