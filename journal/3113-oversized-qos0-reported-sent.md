# A discarded QoS 0 command was reported as sent

**Found by** a model tester. Commands above the client's Maximum Packet Size were `unconfirmed`/`qos_0`.

**Cause.** The gateway completed a QoS 0 delivery before it tried to write it.

**Fix.** It completes it afterwards, and reports a discard first.

**Cost.** None.

**Test.** `FinalOutcomeTest.shouldReportOversizedQos0CommandAsDropped`.
