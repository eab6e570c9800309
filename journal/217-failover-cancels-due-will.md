# A failover cancelled due wills and revived expired sessions

**Found by** the tester of request histories (a model). After a storage node was killed, 19 of 60 overdue wills were never published, and 20
of 60 expired sessions were resumed.

**Cause.** A new leader checks inherited deadlines after 15 s, and a resume treated only intervals of 0 as due.

**Fix.** A resume compares both deadlines with the time at which its CONNECT arrived at the gateway. A CONNECT that came in time and waited
for the failover therefore keeps its session.

**Test.** `WillTest.shouldApplyInheritedDeadlinesAsOfArrivalOfConnect`.

**Cost and limits.** A disconnected session whose expiry falls within an outage can no longer be resumed in the first 15 s after it.
