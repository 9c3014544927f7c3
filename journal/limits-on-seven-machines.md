# The faults at the limits, on seven machines

The machines, and the questions that only they could answer, are those of [fewer wake-ups](fewer-wake-ups.md). Each figure is one run unless a row lists several. Every balance was checked, and 1 or 2% of the banks' payment rows. No run that ended had a violation.
[A lost region](a-lost-region.md) and [a returning one](a-region-returns.md) have their runs on their own pages.

## A leader on a bad machine

The first [single estimate of the wait](one-estimate-of-the-wait.md) had been tested against hosts that all stall alike. Real hosts differ: most are calm, and a few are bad for minutes.
In the second pair of runs at market close, the host of both releases' leaders began to withhold half of its cores. Release 0.5.0 left that machine within seconds. The new build stayed for both remaining runs.

| Seed | 0.5.0: excess p50; p99, ms | The first estimate |
| --- | --- | --- |
| 13001, with calm eastern hosts | 12.9; 93 | 10.6; 42 |
| 13002 | 16.4; 72 | **121; 1,117** |
| 13003 | 18.7; 104 | **138; 1,841** |

The simulator had shown no fault, since the test for one shaky host had been replaced by its opposite. That test is back, and a lasting share of pauses now counts as distance.
On `fe8b9342`, freezing two eastern nodes put the lead on the third, whose host withheld two fifths. It left after 20 s, during an import, and did not move again in the two minutes of the peak that followed.

## A storm on hot keys

`bench hot-keys` ran at 40,000 a second on 500,000 accounts, with 3,600 contending client transactions or 45,000 procedures in flight, from 180 members. Each node was confined to three of its eight cores, while its tunnel kept the others. A stage lasted 60 s, not five minutes.

| The other banks' excess p99, ms | 0.5.0, under the new driver | With [the cure](storm-on-starved-nodes.md), shortly before `9303a1c4` |
| --- | --- | --- |
| No storm | 89 | 55 |
| Client transactions | 109 | 57 |
| Procedures | 498 | 91 |
| The storm's commits a second, in those two stages | 570; 17,921 | 645; 11,741 |

The hosts were busier in the run of 0.5.0. In both runs some client transaction of the storm waited for the whole stage. Without a storm the leader took 1.8 of its three cores, so these voters were less starved than those on one machine, where 0.5.0 made others wait for seconds.

### Five minutes of each

`fe8b9342` then ran the same storms for 300 s each, on seed 1416. The hosts of three nodes withheld a quarter or more. The lead did not move in those 16 minutes, once the new cluster had found the east.

| Stage | The other banks' excess p99, ms | The storm's commits a second |
| --- | --- | --- |
| No storm | 42 | |
| Client transactions | 45 | 454 |
| Procedures | 55 | 10,075 |

**That is within the limit of 300 ms,** but only about 20 contenders shared each key, and four voters with fewer cores [had 329](storm-on-starved-nodes.md#as-built). One client transaction of the storm waited 246 s, so contenders are not served fairly among themselves.
