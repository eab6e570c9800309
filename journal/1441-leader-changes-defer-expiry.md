# A rolling restart lets expired sessions resume

**Found by** the tester of [1571](1571-outage-expires-offline-sessions.md) (a model). In two rolling restarts, 24 and 76 of 400 sessions with an expiry of 10 s resumed, after up to 32 s offline.
Release dc5d4cc gave 97, and the code before that fix none.

**Cause.** Every leader epoch starts with an outage, and a new leader does not know how long it lasted, so it defers an expiry however overdue that is.

**Fix.** [The deferral is bounded by the outage](1601-leader-changes-defer-expiry.md).
