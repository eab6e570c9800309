# A leader's fast clock ended sessions up to 1.5 s early

**Found by** a model tester, by reading ([2220](2220-independent-check-of-the-fixes.md)). With a clock rate of 1.1, 1.5 or 10, two of three simulated devices lost their session 0.3 s before its end.

**Cause.** The [session clock](2001-session-clock.md) may lead the confirmed uptime by 1.5 s, and the deadlines counted that lead.

**Fix.** The clock measures what it gains on the confirmed uptime. While that exceeds 250 ms, the deadlines leave out its lead. No format changes.

**Wrong guess.** The first version always left out the lead, and passed the tests. But a right clock's lead is up to 1 s too, depending on when the leader started between two confirmations, so every session would have lasted that much longer.

**Limits.** A gain below 250 ms counts, and so does the lead until the first confirmation after the fault, or that a former leader has logged.

**Tests.** `SessionClockTest.shouldKeepSessionForWholeIntervalDespiteFastClock` and `shouldEndSessionOnTimeWithRightClocks`.
