# Open: correcting a step back restarts the age of earlier messages

**Found by** the tester of the clock fixes (a model). All clocks were an hour behind for 40 s. After their correction a command, a retained
message and a session, each with an expiry of 30 s, were still there at an age of 54 s. Before [steps were excluded from ages](500-forward-clock-step-expires-early.md) they had expired.

**Cause.** The correction is a forward step, and its gap covers the hour before the step back too.

No fix has been attempted. What was stamped while the clocks were behind needs the gap, or it would expire an hour early, which is worse.
Direction: timestamps above the highest one of that period need none, but a node in holdover may have stamped any of them.

**Test.** `ClockSynchronizerTest.shouldAgeMessageAcrossCorrectedBackwardStep`, expected to fail.
