# A retry that overtook the report of a refusal lost the pending will

**Found by** the tester of the session fixes (a model). Two gateways stopped receiving the session leaders' data, and each refused a committed CONNECT of the same 24 devices.
None of their pending wills was published. Another 24 new devices, refused once, got Session Present = 1 from a healthy gateway.

**Cause.** The second CONNECT suspended the will of the first, and so overwrote the [suspended will](1226-refused-connect-cancels-will.md) of the last accepted connection.

**Fix.** The session also keeps the oldest suspended will. It takes the place of the newer one if that one's CONNECT was refused too, in either order of the reports.

**Test.** `RefusedConnectTest.shouldRestoreWillAfterTwoOverlappingRefusals` fails without the fix. On real processes, all 24 wills were then published, in one run.

**Cost.** A second will in `sessions` until the next confirmation, and a field in version 6 of the session snapshot.

**Open** as `retry-overtakes-refusal`: the wrong Session Present. Until the cut-off gateway reports, the shard has the same state whether it has sent a CONNACK or a refusal,
so an answer of 0 would deny an acknowledged session. A further round trip before CONNACK only moves that window. The retry could wait for the report,
but a crashed gateway never sends one, so no fix is both right and live. `shouldNotReportSessionOfUnreportedRefusalAsPresent` is expected to fail.
