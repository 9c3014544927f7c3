# A net for the rewrite

**Decided:** the simulator checks funds, the check runs every planted bug and uses all cores, and one test upgrades a real cluster of the last release.
**Still holds:** yes.
**Superseded by:** nothing.

The write path was about to be rewritten. A model's review of 0.2.0 found four reasons why the tests would not protect that.

## The simulator never checked funds

Its adds had no bounds, and it sent no client transaction. With a patch that made a follower drop the bounds of its runs, so that a transfer could overdraw, all 1,500 seeds passed.
Two unit tests caught it, but they tested a class that the rewrite would replace.

It now pays with bounded adds, sends client transactions that depend on what its reads saw, and holds both against its model. Nine [planted bugs](planted-bugs.md) came with that. The overdraft is `shipped-run-has-no-bounds`.

## Planted bugs were not run

The check only tested that each patch still applied, so a change that blinded the simulator would have passed. Now each patch is compiled in a scratch folder, and simulated until a seed fails.
That seed must pass without the patch: in the first round, five bugs seemed caught by seeds that failed anyway.

A seed stored with each patch would be quicker, but any change to the simulator shifts the seeds.

## The check ran in turn

Each module's tests ran on one thread and waited for the modules below, and the real nodes waited for all of those. The check now builds once, and runs six parts at the same time on the built jars.
The simulator and the planted bugs run at the lowest priority, because simulated time does not mind waiting for a core, and a real node's lease does. The longest real-node classes start first, so that none runs alone at the end.

## Nothing ran the last release beside this one

`RollingUpgradeIT` ran one build under two protocol numbers. That tests the handshake, and no file or message that has really changed.

| Where the old release comes from | Verdict |
| --- | --- |
| This build, with another number | Both sides share every mistake |
| An install that is committed or downloaded | It would put binaries into the history, or need a place to publish them |
| A build of its commit, from the git history | Chosen. It is kept until `mvn clean`. A clone without that commit skips the test and says so, since that is no fault of the code |

The test has each release lead the other, and has only new nodes write the log and the archive for a while. It kills a new leader. It then takes that node back to 0.2.0, which must read the disk and restore the archive.
After the last upgrade, the cluster must reach protocol 8 and one history ID by itself.

Six writers record every answer. The test replays those in the order of their IDs, which says which transfers had to be declined, and what each balance must be. Comparing digests alone would pass if all nodes were wrong alike.
