# The guard's interrupt could spoil an application's class until a restart

Kind: hang. State: fixed.

**Found by** an independent tester (a model), who tried to break 0772dd86.

**How it showed.** A class's initialiser waited for 3 s, and a read rule was its first user. Afterwards the rule and the procedures that used the class threw `NoClassDefFoundError`.

**Cause.** A run that overruns its limit is interrupted, and Java never initialises a class twice. A procedure's limit had the same effect.

**Fix.** Each initialiser of a jar [is rewritten](../calls-that-kill.md) to say when it begins and ends. `Brake` holds an interrupt back in between, also one that came before.
A look at the thread's stack would not have done, since a run that is already interrupted may go on into an initialiser.

**Test.** `ApplicationLoaderTest.anOverrunSpoilsNoClassThatIsBeingInitialised`.

**Cost.** An initialiser that never ends keeps its thread.
