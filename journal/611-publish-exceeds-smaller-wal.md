# A large publish stops a storage node with a smaller write-ahead log

**Found by** the tester of the clients (a model), once. Only the gateway had raised size limits, the storage nodes had `wal_bytes = "32MiB"`, and a publish of 22 MiB stopped two of them.

**Cause.** Each node compares `wal_bytes` only with its own `max_record_bytes`.

**Open.** No fix was tried, for lack of time. Gateways would have to learn the smallest limit among the replicas, for example from the nodes' registrations.
The default `wal_bytes` holds the largest record that any gateway accepts.

**Test.** `PublishClientTest.shouldSurvivePublishThatExceedsLeadersWriteAheadLog`, expected to fail as `publish-exceeds-smaller-wal`.
