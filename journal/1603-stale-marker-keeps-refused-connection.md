# A second refused CONNECT left its session connected

**Found by** a developer (a model), from a lead in the code. It was shown with a unit test only.

**Cause.** A [restored will](1226-refused-connect-cancels-will.md) leaves a marker, which the next CONNECT overwrites with its suspended will. With `sessions` above 90% no will is suspended,
so the marker stayed. The report of that CONNECT's refusal then passed for a replay, and the session stayed connected and did not expire.

**Fix.** A CONNECT that suspends no will clears the marker.

**Test.** `RefusedConnectTest.shouldEndSecondRefusedConnectionWithoutMemoryForSuspendedWill` fails without the fix.
