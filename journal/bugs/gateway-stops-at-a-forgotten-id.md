# On an upgraded cluster, one refused line stopped the example gateway in every run

Kind: promise. State: fixed.

**Found by** a model testing the clients at f571b86.

**How it showed.** A line with an amount of 0 ended the run with `TOO_OLD`. Later lines were never sent.

**Cause.** After a refusal the gateway cancels the ID, to learn what earlier attempts did. Since [the fix for forgotten IDs](forgotten-id-is-called-absent.md), a cluster that 0.1.0 ran on says that it cannot know.

**Fix.** The gateway pays the other lines and reconciles. It then exits with 1, and names each line that it could not settle.

**Test.** `examples/gateway/test_gateway.py`, seen to fail without the fix. Its replies are made up; it was not run against an upgraded cluster.

**Cost.** None.

**Not chosen.** Stating `--since` as the first attempt would let the cancel succeed. With a time that is too late it would say "cancelled" of a payment that was made.
