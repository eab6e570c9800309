# One clock that was ahead stamped records after a reboot of all hosts

**Found by** a reviewer of cluster time (a model). With one voter absent and one clock 40 days ahead, cluster time was 40 days ahead.

**Cause.** [Two clocks cannot show which is right](34-cluster-time.md), and the nodes took the later one so that writes could continue.

**Fix.** The time is then *ambiguous*: gateways and session shards hold their publishes, and leaders refuse Kafka and HTTP writes retriably. A held
publish gets its true time afterwards, because it [carries a monotonic time](506-resumed-host-stamps-early.md).

**Cost.** Writes wait until a clock is corrected or the absent voter starts. Health reports `clock_ambiguous`.

**Tests.** `AppendTimeTest.shouldStampNothingWhileTimeIsAmbiguous` and `ClockSynchronizerTest.shouldNotStampByOneClockThatIsAheadAfterPowerLoss`.
