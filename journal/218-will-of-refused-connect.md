# A refused CONNECT had its will published

**Found by** the tester of request histories (a model). After pauses of a gateway, 36 of 38 connections that got "server unavailable" had
their will published.

**Cause.** The session shard may have committed a CONNECT that the gateway refuses, and every close counted as an abnormal disconnect.

**Fix.** A close by the server before CONNACK discards the will: in the gateway, at a release, and when the leader ends a connection that it
has not confirmed.

**Test.** `ConnectionEndTest.shouldDiscardWillOfRefusedConnect` and `WillTest.shouldDiscardWillOfConnectThatIsReleasedBeforeConnack`.
`ConnectTest.shouldRefuseConnectWhileSessionShardIsUnavailable` had demanded the will, and now demands its absence.
