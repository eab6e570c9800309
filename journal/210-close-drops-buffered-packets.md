# A gateway dropped packets that it had already read

**Found by** the tester of MQTT ingestion (a model). Of 1,500 QoS 0 messages that a client sent at once before it reconnected, exactly the
first 1,000 were stored, for 35 to 43 of 60 devices.

**Cause.** A connection's turn ends after a work budget, and the rest of the socket read stays in a buffer until a later task offers it. A
poll could read the end of the input before that task. A takeover asked only the kernel whether input was left.

**Fix.** `SocketConnection` reads nothing while such a task is queued, and it and `TlsConnection` act only on the latest one, which follows
those of the layers above. `MqttConnection` counts input as unhandled from a pause of reading until those tasks have run.

**Test.** `SocketInputTest.shouldOfferKeptBytesBeforeEndOfInput` and
`ConnectionEndTest.shouldHandleRestOfSocketReadBeforeReportingTakeover`.

**Cost and limits.** If a connection is taken over while its reading is paused, as by a rate limit, its successor's publishes wait for the
end of the pause, for at most 5 s.
