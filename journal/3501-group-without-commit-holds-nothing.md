# A group whose members left before its first commit held no retention

**Found by** a model, while it fixed [that group's lag](3320-lag-before-first-commit.md). Its records could expire unread and unreported, and its lag had no metric.

**Cause.** `GroupInfo.isInUse` ignored the subscriptions of a group with neither members nor offsets. A consumer that crashes before its first commit leaves exactly that.

**Rule.** A subscription lasts until it is released, its offsets or its stream are deleted, or the group ends.

**Fix.** Releases, expiry and admission depend on that predicate, so it is a replicated rule. `GroupProtection.keepsSubscriptions` is set for each new group in cluster version 5, and for all existing ones when that version becomes active.
Changing only the retention's reading of the group was rejected: before version 5, no command could release such a hold.

**Cost.** A consumer that never commits now holds its streams as one that commits does: for 7 days, or until its release if it had members for an hour.

**Test.** `GroupProtectionRulesTest.shouldHoldSubscribedStreamsOfGroupThatLeftBeforeItsFirstCommit`. It fails without the fix.
