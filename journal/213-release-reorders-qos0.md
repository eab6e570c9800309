# A planned restart stored QoS 0 messages before earlier QoS 1 and 2 messages

**Found by** the tester of MQTT ingestion (a model). After a SIGTERM of their gateway, 13 to 26 of 40 devices had messages out of order, and
the older one stayed retained.

**Cause.** A connection that is being released ignores new QoS 1 and 2 publishes, and appended the QoS 0 publishes behind them.

**Fix.** The same as for [a takeover](212-takeover-reorders-qos0.md).

**Test.** `ConnectionEndTest.shouldNotLetQos0OvertakePublishThatReleaseSkips`.
