# After a day under 0.2.0, a request that 0.1.0 had forgotten could run twice

Kind: wrong answer. State: fixed.

**Found by** a model that reread [the cure for forgotten IDs](../finishing-an-upgrade.md).

**How it showed.** A store had the [floor](../request-floor.md) of 0.1.0, and a period that 0.2.0 had sealed two days before. It ran an unknown undated request ID, though no administrator had declared
the upgrade finished. That may be the resend of a declined payment. It was seen in-process, on a state that was loaded by hand.

**Cause.** A day of service under 0.2.0 counted as the declaration, so that a rolling upgrade would not stop the banks. It was thought that 0.2.0 gives no way to declare beforehand.

**Fix.** It does: an administrator can put a plain row. That row or `sys.finish_upgrade` now ends the refusals, and time does not.

**Test.** `UnfinishedUpgradeTest.daysOfServiceUnderTheSecondReleaseDoNotReplaceTheDeclaration` and `aDeclarationThatWasMadeUnderTheSecondReleaseCounts`, both seen to fail without the fix.
The first replaces a test that asserted the wrong behaviour. `LeftoversIT` makes both kinds of declaration on a real node. A real node of 0.2.0 took the row from an administrator, and refused it from a member.

**Cost.** One more step before the upgrade of a cluster that began on 0.1.0. Without it, banks with request IDs of their own are refused until it is taken.
