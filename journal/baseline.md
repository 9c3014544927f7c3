# The baseline

**Decided:** a change is measured in turn with an earlier commit on the same machine, and every run is kept.
**Still holds:** the method. The figures are older than release 0.1.0.
**Superseded by:** release 0.1.0, as the commit to compare with.

The tag `baseline` is 9ae95fb, the first commit at which the main job and its benchmark ran from start
to finish. It was run in turn with 15358bf on a 32-core AMD EPYC virtual machine that ran nothing else:
seven nodes, the link emulator and the driver, on one disk, with loopback MTU 65,536 and BBR.

```sh
bin/tidemark bench steady --rate 40000 --seconds 60 --accounts 500000 --warm-up 15 --seed SEED --json
```

No finished run had a violation or a change of leader. Waits are in milliseconds, and CPU in microseconds a
transaction. *Withheld* is how long the machine's cores waited for the host's during the whole command,
which used about 2,000 s of CPU.

| Commit | Seed | Committed/s | Excess p50 | p99 | p99.9 | Commit gap | Driver late, p99 | Leader CPU | Follower CPU | Leader sends, B/tx | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9ae95fb | 29731 | 39,967 | 7.3 | 50.6 | 86 | 58 | 17.4 | 118 | 49 | 3,518 | 29 |
| 15358bf | 13355 | 40,015 | 10.2 | 24.2 | 52 | 9 | 0.9 | 67 | 44 | 904 | 52 |
| 9ae95fb | 6422 | 39,908 | 6.7 | 21.7 | 38 | 9 | 2.1 | 119 | 46 | 3,514 | 78 |
| 15358bf | 19559 | 39,954 | 10.6 | 25.8 | 51 | 7 | 1.0 | 72 | 48 | 905 | 17 |
| 9ae95fb | 25319 | 40,024 | 9.8 | 42.0 | 62 | 30 | 4.1 | 115 | 45 | 3,511 | 223 |
| 15358bf | 10664 | 39,961 | 12.7 | **1,423** | 1,767 | 736 | 1.2 | 65 | 42 | 915 | 4 |
| e67bc99, for 50 s, later | 370894693 | 39,917 | 15.6 | 57.1 | 82 | 24 | 3.0 | 72 | 49 | 894 | 255 |
| cb09ee4, later | | Cut off after 140 s with no result | | | | | | | | | 1,102 |
| 2b3a63b, later | 93360894 | 39,956 | 14.2 | **208** | 263 | 49 | 12.2 | 66 | 44 | 897 | 270 |

The leader uses 43% less CPU and sends a quarter of the bytes. The median excess is 3 ms worse, perhaps
because writes now go through followers under load. The median p99 lies inside the baseline's range, so
no gain is shown there. Each commit missed the target of 50 ms in one run of three.

## Stalls on one disk

This is what was known then; [their cause](disk-stalls.md) was found later.

In the worst run nothing committed for 736 ms, and the backlog took 5.5 s to clear. Reads and the driver
were on time. The baseline's three runs had nothing like it. The other runs of seven nodes at 40,000/s:

| Run | Commit | Seed | Data | Excess p99, ms |
| --- | --- | --- | --- | --- |
| `audit --seconds 70` | 915c92e | 516947628 | Disk | **703** before the audits, **450** with them |
| `audit --seconds 40` | 2f7afe2 | 974482410 | tmpfs | 26 and 26 |
| `hot-keys --seconds 12` | cceed08 | 68226604 | Disk | 20, 21, 37 and **522** in its four stages |
| `hot-keys --seconds 12` | e67bc99 | 235406147 | tmpfs | 21, 22, 21 and 21 |
| `lossy --seconds 20` | 915c92e | 464363197 | Disk | 117, with 1% loss and no stall |

The guess is the disk. Replicas hold the same writes, so all seven fill their buffers together, and since
5993bb3 they flush with direct I/O. During the run at e67bc99, a separate process synced 4 KiB every
30 ms. While the disk wrote 540 MB/s its slowest sync took 48 ms, and after the load had ended one took
557 ms. But that run had no stall, so none has been caught beside a slow sync, and the runs on tmpfs were
on another machine of the same kind. Next: repeat with the probe until one is caught, then try a limit
on the rate of flushes and compactions.

The run at 2b3a63b had the probe too. No sync took over 30 ms during its load, and its reads and driver
were late as well, so that miss looks like withheld CPU and not like these stalls.

## Again, at 204fe05

The same command, in turn, on the same kind of machine. The seeds were 16175, 22944 and 19680 for the
baseline, and 18585, 22173 and 24739 for 204fe05; [performance](figures-of-the-first-release.md#one-machine) has the
figures. This time two of the baseline's three runs paused for a quarter of a second, and none of the
others paused at all. The baseline's third run still had the lowest waits of the six.
