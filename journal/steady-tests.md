# Tests that do not fail by chance

**Decided:** test clusters get a lease of 2 s unless the test is about a real node's timing; a run that missed its point plays on, and is never retried; both judges of real histories stay.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

One failing test keeps a whole release out. Checks failed on code that had passed before, most often
on a busy machine. Every test on real nodes was then read for what it assumed.

## What failed, and why

| Test | First guess | Cause |
| --- | --- | --- |
| `TransfersTest`, four times | A neighbour answered after the deadline of 1 s. A retry was added | A fault in the product. One failure took 0.56 s, so no deadline had passed. The accepting side of a link may send right after its greeting, and the dialling side took that frame for a second greeting and closed the link. A test that calls as soon as it can failed at once |
| `DrillsIT.rollback`: 1,486 versions undone of 1,500 | A margin of 5% is too small | The drill measured the leader's Pending count, which includes what the survivors hold and have not acknowledged |
| The same, on a loaded machine | | With about four runnable threads for each core, five nodes went through 14 terms in 26 s with no fault injected |
| `FrozenFormatsIT`, twice | Two runs share a witness | By reading, they do: the frozen cluster's ID names it. It was not reproduced |
| `ProceduresIT` | | The call ran out of time just before it ended its node, and the test looked at once |
| `MembersIT` | | `member remove` asks for the status once before and once after, and took no answer for "survives 0" |
| `OutsideCheckIT` | | Its demo and another started together, and both found port 7400 free |
| `PeriodsTest`, at one commit only | | 3 seeds of 8,000 gave expiry too little time: 100 steps of random length, some 3 s, while summaries queued on a slow network. Any change to the protocol deals its 100 seeds anew, so about one commit in 27 would fail. It now steps on until expiry has passed the mark, at most 400 times, and 8,000 seeds pass |

## The lease

Most tests on real nodes assume that the leader stays, and a few must write to a cut-off leader before its
lease ends. With 400 ms, both are bets on the scheduler.

| Option | Verdict |
| --- | --- |
| Rerun a failed test | It would have hidden the fault in the handshake |
| Make every assertion tolerate an election | The tests of plain HTTPS would each need a client's retries, and would no longer show what one node answers |
| A setting in `node.toml` | Nodes with different leases can have two leaders. That needs agreement in the log, for no user's gain |
| A system property that a local cluster gives to all its nodes | Kept. Every interval of the protocol is a multiple of the lease, so the logic is the same |

Side by side on a loaded machine, the classes took about as long as before. The drills, the outside check
and `ReplacedMachineIT` keep the real lease, and the simulator has it too.

To test the tests, a script froze random JVMs under Maven for up to 0.9 s, every 3 s on average, and for up
to 0.7 s every 5 s under the drills and the outside check. Those classes on real nodes passed, in one run each.

## Playing on is not retrying

A drill or an outside check must show that it reached its case: so many versions undone, each promise
exercised. Whether it does is partly luck. Both now play another round if they fell short, at most three in all.
Every round is judged, and a violation in any of them fails the run.

## Two judges

The drills have a checker in Java, and `verify/` is a second one in Python. Removing either was weighed.
`verify/` was written from the manual alone and covers more promises, so it cannot go. The drills could call it, but
`tidemark drill` ships in the release and runs on a bare Java runtime. Its probes also use unary gRPC, which
`verify/` does not, and its record has the load's own commits. So both stay. New promises go into `verify/` only.

## Left as it is

- **A feed of a mistyped plain table is empty, not refused.** A reader may start before the first write, and a
  table that was emptied looks the same, so a refusal would end a healthy feed at its next failover. Refusing
  near misses of declared names was rejected too: `cold` is one edit from `gold`. Only an application's prefix proves a mistake.
- **A replica that is cut off while it copies the state keeps its peers' logs for ten minutes,** past `log_disk`
  but never past half the free disk. A shorter hold would turn a restart into a second copy of everything.

## Two tests that failed once at 8e552239

- **A node died at its start,** in `StateTransferIT`. SLF4J was set up on one thread while Netty logged on another, and its replay of early messages met a logger that it had not yet bound.
  That broke Netty's TLS class for good. Logging is now set up before the other libraries load. The cause was read from the stack trace, and no test provokes the race.
- **A damaged manifest was not refused,** in `StoreFolderTest`. The test took the last record but one to be the commit's. Compactions add records at any time, and where none comes last, that damage loses nothing:
  60 of 60 such stores opened with their row. The test now damages each of the last eight records, and requires a refusal or the row.

## A process ID that was used again

`RollingUpgradeIT` once passed and then hung for good in its clean-up. It closed a node that had ended minutes before, and `Process.onExit` polled for that ID.
The machine has only 32,768 IDs, and a thread of a running node had that one by then. Only a process that is alive is now waited for.

## A hand-over to a node that had just started

At `b5bbc1a7`, `ApplicationUpgradeIT` failed once. Just after west-1 had restarted, `transfer-leader west-1` ended with "timed out: central-1 did not answer".

The fault was the product's. For one lease after its start, a node neither stands nor votes, because its last process may have backed a lease. The leader did not know that.
It sent its hand-over and stepped down, the successor ignored it, and the cluster had no leader until an ordinary election, which another node could win.
Test clusters have a lease of 2 s, so a quick command could fall into that time. In the simulator, `HandOverTest` showed the failure with three, five and seven nodes.

| Guess or option | Verdict |
| --- | --- |
| The audit trail, rarer syncs, or the wait for a warm successor | Wrong guesses. The trail holds a request for at most 2 s, and only a node that is 20,000 versions behind counts as cold |
| The leader waits a lease after it hears of a new boot ID | Built, and all three cases still failed. A process that resumes from its witness keeps its boot ID |
| The successor stands at once | Not tried, as it would change a rule that safety rests on |
| Each acknowledgement says whether its sender has just started | Kept. Such a node is not chosen yet, and an operator's request waits until no voter says so. Writes go on meanwhile |

Release 0.2.0 neither sends nor reads that field, so a mixed cluster can still lose a hand-over in this way.

## A holder that nobody could name

`SetBackClusterIT` once found "Missing 1.3, held by no node that answers", where it expected the name of the leader that it had killed.
A silent node is known to hold a commit only if it signed the head that proves it. The test's Java client talked to all nodes, so its head could be
signed by the very node that was then set back. And `put` waits only half a second for the leader's signature. `status` was right in both cases.

Until the kill, the client now talks to the holder alone, and the test waits until the command's file has a signed head. The cause was read from the code, and was not reproduced.

That was a wrong guess, and the test failed again. [The fault was the product's](bugs/status-names-no-holder.md), and the test has its client of all nodes back.

## A race with a call of two seconds

`HeavyCallsIT` had to stop the leader and be refused while a call of 2 s still ran. The call now takes those 2 s and then waits until the test has seen the refusal. No failure had been seen; a reviewer (a model) found the race by reading.

The first try had the call wait until the test deleted the file that it had made. It failed, since a call may run again and then makes its file again. The first guess, that the test's own write waited behind the calls, did not cure it. The call now waits for a second file.

## A rush on a busy machine

`LargeValueCollectionTest` once collected nothing, in a run of 12 s on an overloaded machine. The first guess was a snapshot that a flush still held, but a flush lets go of its own before it returns.
By reading, the cause is the engine's rule for a rush. It looks every 5 s, and above 24 MB a second it tolerates more dead values. A quick machine writes the test's 335 MB before the first look,
and one that needs 5 to 14 s is in a rush. The test now stops the engine's clock.

## A writer that outran the archive

`LogArchiveIT` twice waited in vain for the logs to be trimmed after the archive's return, both times on an overloaded machine. While it waited, it wrote megabyte values as fast as it could.
In a third run the archive took about 13 MB a second, and the logs hovered between 40 and 90 MB until all three happened to be under the limit of 50. So the test needed the archive to outrun its writer,
which has become harder since [each object is stored twice](twins.md). It now writes a steady 4 MB a second, with the same limits.
A first try let it wait for the archive. An independent reviewer (a model) rejected that, since it would pass an archive that catches up only when writes pause. What the twins cost in speed has not been measured.

## A known issue whose trigger comes by chance

`BadFilesIT.largeValuesOutliveABadWriteOfACompaction` failed twice for other reasons than its mark stated. Once the node never reported the bad write, which was not traced. Any failure after that write now counts as the bug.
The other time no compaction wrote a file of values within two minutes, and the test now reports that the bug did not show. A test on the engine itself could force that compaction, and should replace it.

## A resend before a renewal

`ReadsTest.aPinIsRenewedThoughTheClientIsFull` failed once, at a load of 200. It expected the next request to be the pin's renewal, which is due after 5 s, and got another within 2 s.
By reading, that was the unanswered write, which the client rightly sends again when a node seems silent. The test now passes over writes, and prints any other request.

## An archive that came back by itself

`ArchiveRepairIT` moved the archive's folder away, and once found it there again. By reading, a write had seen the folder, and then made all missing folders of its object, the archive's own included.
On a mount point that would have begun a false archive. A write now makes one level at a time, and never that one. No test provokes the race.

## A status during a hand-over

`SetBackClusterIT` failed once at its last `status`, on an overloaded machine. The write was back, and the output showed a leader of the next term that was waiting for its first commit, about ten seconds after the holder's election.
The test now repeats that command while the output shows a change of leader. Any other failure, or a missing commit in any of the outputs, still fails it.

## Fake nodes that were slow by chance

`WritesTest.writesPastTheBoundAreRefusedAndThoseWithinItShareMessages` failed in two whole checks in a row: its last write never reached the nearby node. The client was right. The test had taken about 200 ms
over a thousand answers, and a client now [leaves a node that is slow](going-round-slow-nodes.md). All 73 tests on fake nodes had the same flaw, since a node that missed a ping by 20 ms was silent too.
Busy loops did not provoke it in 24 runs. A fake node that slept over its first request did, in three of four.

Those tests keep their real threads and sockets, and now have a `SteppedClock`. It stands still until the test lets time pass, and then goes from timer to timer, each time after a ping of its own has shown that no message is on its way.
With nodes that sleep for 3 s, all 73 pass. Longer limits in the client were no option, as the tests would then have run other settings than users do.

## Four more from one check at a load of 200

| Test | Cause | Cure |
| --- | --- | --- |
| `UpkeepTest.deletedValuesGiveTheirDiskBack` | Not the load. An engine ends its first buffer at a random fill, so that replicas do not flush together. That decided which values shared a file. In a sweep, 3 fills of 22 left 3.6 to 4.1 MB dead, which the engine tolerates and the test does not | The fill is drawn from the engine's clock, which the tests control. Each of them now gets the same files in every run |
| `LogArchiveIT` | By reading, it took the archive away as soon as the restarted nodes answered. They had not yet read it, and rightly elected nobody | It waits until they take writes |
| `PeerLoopTest`, found by reading | A task that the test posted during a turn ran in that turn, on the thread that had just given the duty away. It failed once in 300 runs on one core | A turn takes only the tasks that it began with |
| `PaceTest`, found by reading | The test and the code each read the real clock, and had to agree within 500 ms | The time is an argument |

## Two at a load of 250

`failover` found no node that answered, in `FailoverIT`. It asked twice, for a second each time, and by reading a starved command had not finished its first handshake by then. It now asks up to 15 times while none answers. No test provokes that.

The drill `failover` got no answer to 82 look-ups within 30 s, and could not compare one replica. Those that its report names went to a node that had been restarted and then given the lead. That was not traced.
The guess is that its readers, which have a lower priority, got no core.

## A dose that was left to chance

`SlownessIT` failed in one of its first two runs as the check's first part. It left a follower a third of what that had used in one second, which at 200 writes a second is a few hundredths of a core.
The node then answered neither the leader nor `status` for 10 s, and `status` rightly said that the leader could not reach it. Its vitals reached neither the command nor its peers.

The test now freezes the node for about 100 ms of every 150, whatever it had used. Its limit of 10 s and its assertions are unchanged. The budget of `fault starve` is still tested by the drills.
An independent reviewer (a model) judged the new test **weaker**: the fault is milder, and no test now has `status` diagnose that budget.
The drill `failover` got no answer to 82 resent writes within 30 s, and so did not compare that replica. All went to east-1, which had been restarted. No answer was wrong.
The cause is not proved, as there is no dump of its threads and the run was not repeated. The record shows this:

- The settlement sends all open requests at once, on one connection for each node, and gives each call 1.5 s. So east-1 got 18 waves of 82 calls, or 47 a second. All 1,476 ran into that deadline.
- It was cold. It had answered no probe until 7 s before, and just before the first wave a status took it 89 ms in the median. The others took 24 and 38 ms, and even they missed the deadline in such waves.
- It ran 37 of the new writes within the first 9 s, and they were committed. It answered none of them in time, nor any of the 18 duplicates, which need no leader. The other new writes got no ID that lasted until other nodes were asked.
- It refused nothing. A write that finds its identity's queue a second long is refused at once, so the calls waited in the client port or on the way to it, and not for an executor.

The likeliest cause is that its event loop, with cold code and a small part of a core, took more than the 21 ms for a call that the waves left it. Once it is 1.5 s behind, it reads only calls that have been given up,
and resends at a fixed pace keep it there. A connection or a loop that stood still would leave the same record. No way to that was found by reading.

| Guess | Verdict |
| --- | --- |
| The readers, which have a lower priority, got no core | Wrong. These were writes, which do not pass through the readers |
| It stalled on taking the lead | Wrong. The silence began 9 s earlier, while it followed |
| The core threads' higher priority (`2871fb37`) | It needs a node that uses 30% of its cores, here ten of 32, which no node got at that load |
| A change to the Java client or the client port | The probes do not use that client, and the port had not changed since `129ce416` |
| A loop was lent and not given back | Loops are lent only from 100 writes in 50 ms, and a wave had 82 |

The drill is unchanged. If this comes again, a dump of the silent node's threads and their processor times would tell a slow loop from one that stands still.

## A stop that nobody ordered

In the same check, a node of the drill `chaos` began an orderly stop, as on SIGTERM, and the lone node of `ArchiveOwnerIT` was gone at about that time. The sender was not found. By reading, it was neither a test nor the product.
They send SIGTERM only through Java's handle of their own child, which compares the process's start time first, and a shell's own jobs. None signals a group or a pattern, and the drill's four other nodes went on.
The only file of process IDs is the Aeron peer's, whose script checks the command line and sends SIGKILL.

Other work shared the machine, and had left files of IDs whose processes had ended. The 32,768 IDs went round in about two minutes, some 8,000 threads held one at a time, and a signal to a thread's ID ends its whole process.
So a `kill` from such a file hits a stranger about one time in four. That is the likeliest cause, and it needs a machine that the check does not have to itself.

## A hot key that lost no races

The same test then failed at its hot key, in one of three runs on a busy machine. This time `status` was wrong. The bank's client had moved to the leader, where its 20 transactions took turns, so that 15 waited at the gate `conflicts` and none lost a race.
`status` looked only for lost races, and said that nothing limited the cluster. It now also names a hot key when five transactions wait their turn. With both clients held to the leader, it named the key after 2.6 s.
The reviewer noted that this gate also holds conflicts that have no one key, and that the key's name still comes from the last minute's lost races. So the cause could come without a key, or with a stale one. Turns now count towards a key, and `status` asks for those of the last seconds.

## A margin of one reply

`RudeClientsIT.theUntakenRefusalsOfAListOfBadCallsAreCharged` failed once on a quiet machine. It sent 30 lists at once, and wanted their untaken replies to be charged with over 16 MiB.
A later change had charged each list 10 MB while it is read, so that most of the 30 were refused. That left 17.6 MiB in five runs of five, which is ten replies. With one fewer, as when the socket's buffers take another, it is 15.8.

The test now sends each list once the node has counted a short call that followed the last. Its lists and its limits are the same, and the charge is about 50 MiB, as it was when the test was written. It fails without the charge.
The reviewer noted that the bound would now let a charge of a third pass, so it has been raised to 32 MiB.

## Two looks at the room

`SessionIT.pagesThatAreReadFasterThanTheClientTakesThemWaitAndAreNotRefused` failed once, and rightly. A long read asked whether it must wait for room, and then looked again in order to refuse. By reading, another thread's page took the room in between.
It now looks once in each turn. `ReadRoomTest` forces that order.

In the same check, `ArchiveRepairIT.aStateIsNotRebuiltOnALogThatMayHaveLostCommits` waited in vain for its node to refuse the rebuild. The node's log was not kept.
We feared that the node had rebuilt its state when it should not have. [A later search](hunting-races.md#the-rebuild-that-was-feared) found no way to that, and forced two harmless causes.
