# Two builds that could not understand each other agreed on a protocol

Kind: crash or hang. State: fixed.

**Found by** a model that tried a rolling upgrade from f571b86.

**How it showed.** Writes through an upgraded follower timed out until the leader was upgraded too. Nothing was lost.

**Cause.** a4d48d6 added the caller's serial number to a forwarded write, and left the protocol at version 4.

**Fix.** This release speaks only version 5, so the two refuse each other in words. No release has spoken 4. Data folders that name it open, and their mark is raised.

**Test.** `AdmissionTest` has the refusal, and `FrozenFormatsIT` such a folder. No test notices a change of the protocol that leaves its version alone.

**Cost.** To upgrade from a build that speaks 4, stop all nodes, as from 0.1.0.
