# After a fork and a recovery, a follower never caught up

Kind: hang. State: open.

**Found by** the simulator, with `--disasters --seed 366` at the parent of 7bbf46c8. The check's present seeds do not reach it.

**How it shows.** A follower has committed 1.4 and holds 1.5. It never aligns to the leader's anchor, 1.4.

**Cause.** Probably `Floors.review` protects an entry for a head that the recovery gave up. That was only read from the code, and no fix has been tried. It has no test yet.
