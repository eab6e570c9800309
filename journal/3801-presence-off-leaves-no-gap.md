# Presence that was switched off and on left no gap

**Found by** a model reviewer ([3217](3217-open-leads.md)). A device that left meanwhile stayed online for every reader, and nothing told them so.

**Cause.** `PresenceRecorder` skipped the events silently.

**Fix.** It counts them in the queue's open gap, which `Outbox` closes only while presence is on. They do not raise `onelog_session_events_lost_total`. No format changes.

**Cost.** A few bytes in the entry of each connect and disconnect while presence is off.

**Test.** `PresenceEventTest.shouldReportOnlyGapForSwitchedOffPeriodAndNothingForSharedGroup`. It replaces a test that required no event after the switch.
