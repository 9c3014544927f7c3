# The request floor

**Decided:** a resend is refused by what has been swept, not by the setting.
**Still holds:** only for the IDs that release 0.1.0 forgot.
**Superseded by:** [request-ids.md](request-ids.md).

**Problem.** A resend whose ID was not found ran as new if its first attempt lay within
`request_retention`. That trusted the setting to describe the disk. After the setting was raised, or a
checkpoint or backup came from a node with a shorter one, an ID that was already gone could pay twice.
It was found by [rereading assumptions](assumptions-review.md), not by a test.

| Option | Verdict |
| --- | --- |
| Tell operators to wait out the difference | The first answer. A mistake costs money, and nothing warns |
| Refuse to start with a longer retention | Does not cover checkpoints or backups, and forbids a fair change |
| Replicate the retention as a row | Still says nothing of what was swept before it rose |
| **Store the date before which IDs may be gone** | Chosen. It is a fact about the files, so it travels with them |

The floor rises before a sweep and is written in the same atomic write. The preparer reads it after
the look-up that missed, so a sweep in between cannot hide an ID. That is one volatile read for each
request; it was not measured.

A backup leaves out expired IDs even if they are still on disk, so its header carries a floor of its
own, which may be above the engine's.

The preparer adds 10 minutes to the floor, since a client's clock may have been that far ahead. The
sweep already keeps IDs for longer than that past the retention, so under an unchanged setting the
floor refuses nothing more.

A request that does not state its first attempt cannot be judged, and still runs again.
`RequestFloorTest` covers a restart, a checkpoint and a restore.
