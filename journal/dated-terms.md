# Terms from the date

## The problem

An ID names one transaction only while no term is held twice. Nodes on old images [held the same election again](bugs/old-images-issue-an-id-again.md), so a caller without a head was told Committed of a payment that was gone.
The disks cannot help, as they are what went back. The date does not go back.

## What was tried

| Option | Result |
| --- | --- |
| A roll call ends up to 300 terms higher, at random | It only lowers a chance, and several seeds failed with a final status that could no longer be had. That code was not kept. The cause, by reading, is that a leader took any 1,000 terms since its last entry for a recovery, and the jumps of several nodes add up. Its break then turned Invalid IDs into `LOST` |
| Every election goes by the date | Not built. A majority that has held a lease all along has forgotten no term |
| An election goes by the date if one of its members has held no lease since it started or woke | Chosen. 1,000 seeds of disasters passed |

## The decision

A pre-vote says whether its voter is such a member, and gives its date. The candidate takes the median date of the voters in reach, so [no one clock decides](bugs/one-slow-clock-brings-a-term-back.md). The term is that date's second, counted from 1970.
Recoveries count 100 terms a second and restores 1,000, so their terms are above every such second, and after them the date has no effect. Counting on from the last of those was [a mistake](bugs/dated-term-passes-a-recovery.md). Nodes wait 2 s after a start, so two starts never share a second.

The size of a jump no longer shows a recovery. So a recovery's term goes into the vote file, and travels with every message, until a commit follows it.
It decides only whether the next leader writes a break. Restoring the recovery's right to give up floors from the disk would have let a restarted member of the losing side vote.

`DatedTermsTest` has the stories. Those of `ReissuedIdsTest` that need an ID twice first start once with fast clocks, as do two other stories that need a certain term.
The disaster seeds now seldom issue an ID twice: the planted bug that compares heads by ID took 616 of them, so a story catches it instead.

## What it costs

- Terms have ten digits after the first restart of a majority, so the difference of two terms does not count elections.
- The vote file has a version 4 while a recovery is under way. A vote has up to 9 more bytes.

## What is left

An ID can still be issued again in four cases, in each of which the cluster has also lost commits unnoticed.

- The cluster has been recovered or restored before.
- The upgrade from 0.3.0 was not finished when the images were made.
- Most wall clocks in reach are as old as the images, or half were fast at an earlier start.
- The leader and a majority are resumed together with their memory and their clocks, and so hold no election.

In the last two, every input of the nodes is what it was the first time. Only random numbers could differ, and terms must be ordered. So no fix is possible for those, and the try with random jumps only lowered the chance. `DatedTermsTest.andOneWhoseWallClocksWentBack` shows one.

The first case has [an unfinished fix](bugs/dated-term-passes-a-recovery.md). Nothing was tried for the second, since a node of 0.3.0 would take the jump for a recovery.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Recover from a lost majority":

- The term after a recovery comes from the date, by the median of the nodes' wall clocks. If they are split in halves over 10 s apart, `recover` refuses.
