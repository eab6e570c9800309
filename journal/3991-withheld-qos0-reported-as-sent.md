# A withheld QoS 0 command was reported as sent

**Found by** a model tester, as a regression of [entry 3803](3803-blocked-sources.md). A QoS 0 subscriber disconnected after a message had overtaken its commands of an open transaction.
They got the outcome `unconfirmed` with `qos_0`. That event needs a read of the uncommitted record, so other clients' outcomes waited for the transaction too.

**Cause.** A disconnect takes each QoS 0 entry below the connection's position for sent, and the outbox takes a sent record for committed.

**Rule.** A blocked source withholds no QoS 0 entry.

**Fix.** `SourceBlocker.tryWithholdEntry` refuses it, as it does a started QoS 2 exchange. Asking the live leader what it has sent would not cover a failover.

**Cost.** Such an entry delays its subscriber's later messages, as before entry 3803. That is part of `open-transaction-blocks-device`.

**Limit.** A QoS 0 entry is still withheld while the leader's rules deny it and may be outdated. A disconnect in that time reports `qos_0` too, but its record is committed.

**Test.** `BlockedSourceTest.shouldNotReportUnsentQos0MessageAsSent`.
