# A clock that was behind expired sessions with a delayed will early

**Found by** the tester of request histories (a model). With one clock 100 s behind after a restart, and a second restart before the clocks
agreed, six of six sessions with a delayed will lost their commands after under 50 of 120 s.

**Cause.** Such a session was logged with the earliest possible disconnect time, for the sake of its will, and its expiry counted from the
same time. The correction existed only in the leader's memory.

**Fix.** Every disconnect is logged with the latest possible time. While that is in the future, `SessionDeadlines` also counts the will
delay on the monotonic clock.

**Test.** `UnsynchronizedClockTest.shouldEndNeitherWillDelayNorSessionEarlyIfLeaderChangesBeforeAgreement`.

**Cost and limits.** A leader that inherits such a time starts the will delay again, so the will is late instead of early.
