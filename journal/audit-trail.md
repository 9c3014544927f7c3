# The audit trail

**Decided:** two rules record every act: one where a call runs, and one where any other request enters. A node notes an act on its disk before doing it, and commits the row later.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Who had changed the members, taken a backup or run `recover` was only in one node's text log, without the certificate. The feed named a call's caller, but only for as long as the log was kept.

## Decisions

The rejected options were reasoned about, and not built. Nothing here was timed. A member's call pays one comparison of its role.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which requests are acts? | All but a list of reads | A list of acts, from which the next new one would be missing in silence |
| Which calls? | All that an administrator or operator makes and that write, unless the application exempts one | Without exemptions, the operator's nettings alone would add 1,600 rows a second at 40,000 transactions a second |
| Where do the rows lie? | In an ordinary table, for good | A record table, which would give receipts. But its rows retire, so listing a year's acts would read a year's archive, and a retention would delete them |
| When is a row committed? | After the act, from a note that was on the node's disk before it | Only afterwards, which a crash loses. Beforehand, which `recover`, `found` and a backup in an outage cannot do |
| What if that disk is stalled or full? | The act goes on after a second | Refusing it. A hand-over is how an operator gets away from such a disk |
| How does a certificate get in? | The command reports it, and keeps it in the folder until it can | Issuing through the cluster, which must then run before it has an administrator. Recording each certificate's first use, which makes a read write |

Only the node that the client asked records an act, so a forwarded hand-over appears once. `found`, `recover` and `archive waive` ask each node, and so leave a row for each.

## What is left

[The manual](../docs/audit-trail.md#what-is-not) lists what is not recorded. Reported acts rest on the reporter's word. The simulator makes no calls as an administrator, and does not run `AuditTrail`.
