# A planned restart published the wills of devices that reconnected at once

**Found by** the tester of MQTT ingestion (a model). Of 2,400 released devices, 91 to 297 had their will published.

**Cause.** The new CONNECT overtook the `Release`, so the leader saw an ordinary takeover.

**Fix.** A `Release` that arrives during the drain of a takeover clears the due will, as [a DISCONNECT](214-will-after-disconnect.md) does.

**Test.** `WillTest.shouldDiscardWillIfConnectOvertakesEndOfConnection`.
