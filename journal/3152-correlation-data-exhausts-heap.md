# Waiting commands with large correlation data stopped nodes at every start

**Found by** a model tester: 40,000 waiting commands with 60,000 bytes of correlation data ended two of three nodes after each restart.

**Cause.** `CommandLookup` was bounded by a count, and kept each command's correlation data, although the expirer needs only its times.

**Fix.** A lookup keeps that data only for the forwarder of events, and ends at 256 KiB. The forwarder then repeats it with a quarter of the events.

**Test.** `ReadMemoryIT.shouldReportOutcomesBehindCommandsWithLargeCorrelationData`.
