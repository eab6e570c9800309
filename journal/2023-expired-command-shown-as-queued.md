# An expired command was shown as queued, and then looked delivered

**Cause.** An inbox entry is a reference without an expiry, because a stream's default can change. Only a connection or a retention check reads the record.

**Fix.** Describing a session reads the 20 listed records and shows the expired ones as `expired`. The session also logs how many entries it has dropped as expired.

**Rejected.** Dropping the entries during the query would make a read change state, and would hide them sooner. A deadline in each entry costs 8 bytes
on every command, and would be wrong after a change of the default.

**Tests.** `AdministrationTest.shouldShowExpiredMessageAndCountItsDrop` and `shouldCountMessageThatExpiresOnItsWayToGateway`.

**Size.** 220 lines of production code added and 18 deleted.

**Limits.** A record that cannot be read within 0.5 s stays `queued`. Messages that expire in the log before they enter the inbox are in neither number.
A gateway's report of an expiry is not replayed after a failover.
