# Voters that booted without an agreement on the time kept no monotonic count

**Found by** simulator seed 1789 on c8d84f4f, which [stayed undiagnosed](2403-open-leads.md). Its replay there fails as before: `errorMillis=-9500`. The code had not changed since.

**How it showed.** All clocks stepped, and all three voters were replaced before the cluster had followed the step. A reboot of one voter after another does the same, for as long as no majority of clocks agrees.
When the clocks then agreed on a time one hour ahead, elapsed time advanced by that hour, which expires commands and sessions early. With a time behind, it lost the whole interval.

**Cause.** A host began its monotonic count only at an agreement. One that booted in holdover took the time from its peers, and still reported that it had rebooted. With only such voters, the wall clocks were believed.

**Fix.** Such a host takes over the count if two other hosts' counts confirm its time. One would not do: a single fast clock would then pass its error on to a majority.

**Cost.** None. No format changes, and a node of an earlier build only offers less evidence.

**Test.** `ElapsedTimeTrackerTest.shouldRecognizeStepAfterRollingRebootWithoutAgreement`: without the fix, an age of 60 s is 14 s or 3,660 s. It has not been shown on real processes.
