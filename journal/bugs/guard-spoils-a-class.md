# The guard's interrupt can spoil an application's class until a restart

Kind: hang. State: open.

**Found by** an independent tester (a model), who tried to break 0772dd86.

**How it shows.** A class's initialiser waits for 3 s, and a read rule is its first user. Afterwards the rule and the procedures that use the class throw `NoClassDefFoundError`.

**Cause.** `GuardedRun` interrupts a run that has overrun its 2 s, and Java never initialises a class twice.

No fix has been tried, and it has no test yet. The guard stays, since without it one row could stop every node. The same tester saw a sweep behind 100,000 rows take 20 to 34 s with the guard, against 7 s without, on a very busy machine.
