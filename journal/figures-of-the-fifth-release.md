# The figures of release 0.5.0 on one machine

**Decided:** [the manual](../docs/performance.md) gives the runs themselves, and no medians.
**Still holds:** yes. The wait at 90,000 a second fell to about 0.6 times that of 0.4.0, and the capacity rose about 1.4 times. Most other aims were missed.

## Method

Each group of runs had a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, with BBR and loopback's MTU of 65,536. *Old* is 0.4.0 (`903f8db4`), driven by the new `bench` with `--install`.
Old and new ran in turn. A pair shares its seed, and seeds count up from the one that is given. *Steal* is the share of time that the host withheld, and was under 1% unless it is named.

No run that finished had a violation. All checked every balance, and the rows of 1 to 10% of the banks. Digests were compared only in the first `steady` runs, `contended`, the drills, one rig run, and the searches at `e22497e0` on five cores.
Runs were far shorter and smaller than the scenarios' defaults, so that all fitted into two hours.

## The aims

A ratio is new over old, and an aim counts as met only if it holds in the worst pair.

| Scenario | Aim | Found | Verdict |
| --- | --- | --- | --- |
| The rig's capacity | 1.6 | 1.34, 1.23, 1.51 in short steps. 1.44 between the highest rates tried for 120 s | Missed |
| With `--full` | 1.5 | 1.35, 1.27 | Missed |
| With the example | 1.5 | 1.56, 1.38, 1.38 | Missed |
| With `--vary` | 1.5 | 1.97 on an unfair host, 1.27, and a seed on which neither release holds | Missed |
| On eight cores | 1.35 | 1.27, 1.19, 1.23, between lower bounds | Not shown: the rig is the limit |
| Excess p50 at 90,000 | 0.6 | 0.58 three times | Met |
| Excess p99 | 0.6 | 0.42, 0.64, 0.57 | Missed in one pair |
| Commits under overload | 0.95 | 1.10, 0.91, 0.74 | Missed |
| `steady`, processor time | 0.7 | 1.0 | Missed |
| `contended`, processor time | 0.8 | 0.94 to 0.98 | Missed |
| `kv` | 1.5 | 1.5 three times | At the line, and the steps are too coarse to tell |
| An operator over a member | 1.25 | At worst 1.16 | Met |
| `bulk` | 1.5 | 1.24, 1.23, 1.18 | Missed |
| A starved follower; leader | 200 ms | At worst 293; 647 | Missed. Events and recovery met their aims on warm nodes |
| `audit --cold` | 1.5 | The wait 1.10, the excess 1.94, once | Missed for the excess |

## The rig

### At 90,000 a second for 15 s

| Build; seed | Old: excess p50; p99, ms | New | Old: µs on the leader; the follower | New |
| --- | --- | --- | --- | --- |
| `129ce416` | 7.9; 29.8 | 4.8; 15.0 | | |
| | 8.3; 24.8 | 4.3; 11.9 | | |
| | 7.5; 27.4 | 4.4; 13.6 | | |
| `5998a203`; 860101 | 7.8; 29.8 | 4.5; 12.4 | 26.6; 30.5 | 22.2; 28.5 |
| | 6.8; 18.9 | 3.9; 12.1 | 20.1; 25.4 | 20.4; 27.6 |
| | 7.5; 21.2 | 4.3; 12.2 | 19.5; 25.5 | 21.2; 27.3 |

The driver was about 3 ms late at p99 in the last three pairs. The new p99 is steady, and the ratio moves with the old one's. Neither node is cheaper at this rate.

### For 120 s, and then overloaded

`--rate R --seconds 3 --confirm 120 --overload` ran at `5998a203`, from seed 860201. A search with its confirmations was too long for three pairs. So each release's rate was to rise after a run that held, and to fall after one that did not.

| Release | Rate | Excess p50; p99, ms | µs on the leader; the follower | The follower's cores, busy | Offered 1.5 times: all commits; the share |
| --- | --- | --- | --- | --- | --- |
| Old | 115,000 | 7.9; 31 | 23.7; 27.5 | 0.63 | 170,912; 1.49 |
| | 131,000 | 8.8; 42 | 21.4; 26.8 | 0.70 | 184,209; 1.07 |
| | 140,000 | 9.3; 45 | 21.1; 26.1 | 0.73 | 193,000; 1.10 |
| New | 165,000 | 9.3; 29 | 20.0; 22.6 | 0.75 | 228,285; 1.10 |
| | 188,000 | 12.9; 56 | 18.8; 21.1 | 0.80 | 215,410; 0.91 |
| | 201,000 | 16.8; 86 | 19.1; 20.8 | 0.84 | 216,902; 0.74 |

All six held, with no growing backlog and no change of leader. **So I started too low, and both figures are lower bounds.** The old release had more room left, so the true ratio is probably under 1.44.
At 201,000 the 3 s step before the long one failed, with a p99 of 823 ms.

The share is the lesser of all commits and the measured follower's pace. In the last overload the driver was 33 ms late and the remaining cores 0.88 busy, so the rig may have had a part in it.

At `11ed8e92`, `--rate 195000 --seconds 5 --overload` (seed 820101) had a p99 of 115, 37 and 43 ms, and then shares of 0.97, 1.06 and 1.02. The old release ran once, at 145,000: 651 ms, and 0.85.

### Searches in short steps

| Run | Old | New |
| --- | --- | --- |
| `20dc41d3`, steps of 5 s, a noisy host | 126,214; 130,000; 130,000 | 169,667; 159,928; 196,691 |
| Their shares under overload | 0.99; 0.96; 1.16 | 0.95; 1.15; 0.81 |
| `--full` at `150b6967`, steps of 4 s, seed 830101 | Cut off after 220 s, near 75,000, with 7% steal; 114,233; 121,190 | 101,636 with 5% steal; 153,734; 153,734 |
| `--application example`, likewise, seed 830201 | 123,806, with 7% steal | 207,635, with 2% |

With `--full` at 153,000, events took 82 to 88 ms at p99, and the follower 27 to 28 µs, against the old one's 33 to 37 at its own limit.
On another machine, `--full --rate 140000 --seconds 12` (seed 840203, 1% steal) **failed for both `c0c34c9c` and `863c0cd4`,** with a p99 of 3.6 and 5.7 s. Their followers took 33.2 and 33.7 µs, of which `feed` had 3.0 and 2.8. That pair shows no gain from the changes to feeds between them, which were [later timed by themselves](own-gains.md#two-changes-to-feeds).

### Varied traffic, the example and eight cores

These searches ran at `e22497e0`, with steps of 6 s for `--vary`, 4 s for the example and 3 s on eight cores. None was confirmed for 120 s.

| Run | Seed | Old | New | Ratio |
| --- | --- | --- | --- | --- |
| `--vary` | 910101 | 36,896, with 6% steal | 72,818, with 2% | 1.97 |
| | 910102 | 45,378 | 57,483 | 1.27 |
| | 910103 | 0 | 682 | None |
| `--application example` | 910201 | 127,520, with 3% steal | 198,672, with 2.5% | 1.56 |
| | 910202 | 156,834 | 217,095 | 1.38 |
| | 910203 | 147,831 | 204,632 | 1.38 |
| `--cores 8` | 930301 | 142,158 | 180,081 | 1.27 |
| | 930302 | 160,000 | 191,048 | 1.19 |
| | 930303 | 169,744 | 208,764 | 1.23 |

- **The old release's varied runs all said `limited_by_rig`,** as some of their failures were only the stand-ins' banks'. So those ratios may flatter.
- **Seed 910102 seems bound by contention.** At its capacity the new leader was 55% busy and the follower 41%, and the leader named its reruns as the limit.
- **On seed 910103 neither release holds a useful rate.** Its nearest majority is 90 ms away, and many of its writes revise shared documents. The stand-ins' banks had a p99 of 100 to 151 ms in nearly every step, from 30,000 a second to under 1,000.
  At 30,000 the measured follower's banks had 19 ms under the old release and 20 under the new. One further round trip for 1% of the far banks' writes would explain it, but that was not traced.
- **On eight cores all six searches said `limited_by_rig`.** In the nearest failures, the 16 cores of the stand-ins and the driver were 83 to 93% busy, the leader's 40 to 58% and the follower's 54 to 67%.
  The follower's own banks kept a p99 under 65 ms in every step but one, also when offered 256,000 (new) and 202,000 (old). So those figures compare the stand-ins.

## Seven local nodes

| Run | Figure | Old | New |
| --- | --- | --- | --- |
| `steady --rate 40000 --accounts 100000 --warm-up 25 --seconds 12`, `c0c34c9c`, seed 810101 | Leader, µs | 42.5, 39.4, 38.8 | 43.1, 39.2, 40.4 |
| | Busiest follower | 48.3, 42.6, 43.2 | 57.4, 50.7, 43.3 |
| | Mean follower | 42.6, 38.1, 38.9 | 40.5, 37.7, 37.9 |
| | Excess p50; p99, ms | 7.5; 21, 6.0; 13, 5.9; 13 | 5.9; 12, 5.5; 11, 5.8; 13 |
| The same at `863c0cd4`, seed 840401, on another machine | Leader; busiest follower | | 43.8; 42.9, 42.3; 47.0 |
| `contended --rate 20000 --accounts 50000`, likewise, seed 810201 | Leader | 121, 116, 99 | 118, 109, 95 |
| | Busiest follower | 95, 90, 91 | 90, 85, 89 |
| | Excess p99 | 141, 28, 26 | 140, 21, 43 |
| `bulk --accounts 50000 --warm-up 15 --seconds 8`, seed 810301 | A second | 263,249; 293,918; 287,238 | 327,684; 362,594; 339,767 |
| `capacity` with the traffic of `kv`, 200,000 accounts, steps of 6 s, `11ed8e92`, seed 820201 | The last rate held | 10,000; 10,000; 12,000 | 15,000; 15,000; 18,000 |
| | The first that failed | 12,000; 12,000; 15,000 | 18,000; 18,000; 22,000 |

The old release's first `steady`, `contended` and `bulk` had 3 to 7% steal. The busiest follower was dearer while the mean was not, which pointed at the client's routing. Since `5729d9c2`, clients drift back to even shares.

These ran without the old release:

| Run | Result |
| --- | --- |
| `steady --application example` at 40,000 for 8 s, `11ed8e92`, seed 820301: members, then operators | Leader 42.1, 44.6, 43.7 µs, then 48.6, 50.4, 43.1. Busiest follower 42.4, 50.7, 42.5, then 49.3, 49.4, 46.4. Disk 283, 285, 285 MB, then 327, 294, 304 |
| `failover --rate 60000`, seed 840101: `c0c34c9c`, then `863c0cd4` | Recovery 1.81, 1.43 s, then 1.84, 1.23. Gaps of 473 to 490 ms. No gain shows at this rate |
| `audit --cold --accounts 600000 --banks 60 --node-heap-mb 3072 --seconds 20`, `863c0cd4`, seed 840503, 3% steal | No failed audit, at 49 to 50 MB/s on each node |

Not run again: `drill rollback`, which told the last client after 43 ms in one run of an earlier build, [the lapses](sweep-pace.md) and [the gateway](gateway.md).

## Starved nodes

`drill grey --full --cores 3 --rate 12000 --accounts 50000` played only the two faults. Its default rate of 30,000 was not tried. The lead moved once for each starved leader, and never for a follower.

| Build; warm-up; seed | Follower: excess p99, ms | Its events | Leader: excess p99 | Its events | Worst `recovery_s` |
| --- | --- | --- | --- | --- | --- |
| `863c0cd4`; the default; 840301 | 1,293; 266; 5,370 with 4% steal | 1,147; 175; 1,106 | 587; 399; 1,334 | 119; 126; 295 | 8.4 |
| `c0c34c9c`; 35 s; 850101 | 340; 130; 41 | 1,012; 109; 114 | 422; 685; 452 | 116; 344; 226 | 0.07 |
| `f5310e0e`; the same, in turn | 293; 62; 88 | 150; 124; 147 | 428; 647; 530 | 115; 104; 105 | 0.12 |

**A wrong guess.** After the first row I suspected that the drift to even shares sent writes back to the starved node. The warm pairs lie on both sides of that change, and show no loss.
The likely cause is code that was not yet compiled, since the follower's fault came straight after a short warm-up. The first row also had another machine and other seeds, so that is not proved.
On warm nodes, nearly all of the delay falls into one second, early in the fault.
