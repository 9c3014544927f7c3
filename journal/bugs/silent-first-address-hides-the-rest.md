# The Java client never got past a host's silent first address

Kind: hang. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A service's name had two addresses, and the first was a machine without power. After 45 s the client had reached no node.

**Cause.** An attempt had no time limit of its own. The link gave the whole dial up after 10 s, and began the next at the first address again.

**Fix.** Each address but the last gets an equal part of those 10 s. That goes for a proxy's addresses too.

**Test.** `DialerTest`.

**Cost.** None.
