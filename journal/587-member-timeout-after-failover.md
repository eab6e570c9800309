# Open: a failover extends a crashed member's timeout

**Found by** the author of journal 187 (a model), by reading.

**Cause.** A new coordinator cannot tell a crashed member from one that still waits for the former coordinator, which can take a whole session timeout.

**Failed attempt.** With one session timeout instead of two, the test of `failover-extends-member-timeout` passed, but
`CoordinatorFailoverTest.shouldAwaitFormerIdOfRejoiningClientForOneSessionTimeout` failed: a live member that returned after one timeout had been
expired, and P4 promises no rebalance.
