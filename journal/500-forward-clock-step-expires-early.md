# A forward step or downtime expired sessions, commands and records

**Found by** reviewers of cluster time (models). A session of 60 s ended at once when agreed time stepped forward by a day. An outage
longer than the interval did the same, although no device could have reconnected.

**Cause.** Every age was the difference of two cluster times.

**Fix.** `TimeGapTracker` records steps, restarts and outages as `TimeGaps`, which the nodes save and copy from each other. Every age
is computed through an `AgeReference`, which [excludes them](../docs/operations/time.md#steps-and-downtime). No log format changes; `agreed-time` has a new version.

**Rejected.** Counting a session's absence by its leader's uptime restarts at each failover. Logging a running time in each shard needs
periodic entries, and protects neither messages nor records.

**Cost.** After a reboot of all hosts, records stay longer by the downtime. A will's delay and a message's expiry still count downtime.

**Limit.** A step while every node is down and its host reboots leaves the same disks and clocks as a long outage. One history demands
that a command is delivered and the other that it is not, so it expires (`step-during-reboot-expires-commands`). A pause of all hosts that [their kernels do not record](803-suspension-extends-expiry.md)
equals a step in the same way, and the command is delivered (`suspended-cluster-extends-expiry`); before this fix it expired 6 s after the resume.

**Tests.** `ClockStepTest.shouldExpireAndDeleteNothingEarlyWhenAllClocksStepForward`, the `shouldExclude` cases of `ClockSynchronizerTest`,
and `UnsynchronizedClockTest.shouldNotExpireSessionWhenAgreedTimeStepsForward`.
