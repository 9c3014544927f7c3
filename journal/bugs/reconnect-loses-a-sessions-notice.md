# A session without a token lost its notice at a reconnect

Kind: wrong answer. State: fixed.

**Found by** the model that [mended the other notices](notice-goes-astray.md), which left this one.

**How it showed.** A gRPC session was told Pending, its connection broke, and the write was undone. On a new connection the program read on without its write, and got no error.

**Cause.** The connection was all that the node knew the program by.

**Fix.** Sessions follow the rule of all other calls. Without a token or `untracked`, a write is answered once it is final.
Passing the notice to the identity's next session was rejected without being built, since that session may be another program's.

**Test.** `CutOffIT.aCallerWithoutATokenIsNeverToldPending`.

**Cost.** A hand-written session needs a token to get its IDs early. The Java client sets `untracked`.
