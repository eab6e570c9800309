# A refused CONNECT canceled the previous connection's will

**Found by** the tester of the promises (a model). Thirty devices with delayed wills got CONNACK 0x89 while two of three nodes were paused, and never reconnected.
Only 7 and 9 wills were published in two runs, and all 30 without the CONNECT.

**Cause.** The session shard committed the CONNECT after its gateway had refused it, and that replaced the delayed will. It also discarded the will of a lost or released connection
in its grace period, with or without a delay.

**Fix.** The session keeps the canceled will as a `SuspendedWill` until the gateway confirms its CONNACK. The report of a refusal restores it.
A gateway that notices its own pause when the shard's answer arrives now reports a refusal too.

**Tests.** Ten cases of `RefusedConnectTest` fail without the fix. On three processes with the same pause, 20 of 30 wills were published before the fix and all 30 after it, in one run each.

**Cost.** A CONNECT that cancels a will logs that will again, and causes one more request and operation, for which nothing waits. Until then the will and 220 bytes count toward `sessions`.
A restored will can be a grace period late. Its delay restarts if the refusal is reported after the grace period. Version 6 of the session snapshot has another field.

**Open** as `refused-connect-ends-session`. No fix was tried for these cases:

- With Clean Start, the refused CONNECT still ends the previous session and publishes its delayed will early. An expiry of 0 also ends a session that has no will.
  A fix must keep the old session beside the new one until the confirmation. `shouldKeepSessionAfterRefusedCleanStart` is expected to fail.
- If the gateway fails before it reports, no state tells a refusal from a CONNACK, and the refused connection's own will applies.
  That case has no fix: restoring the old session would undo an acknowledged Clean Start.
- No will is suspended while `sessions` is above 90%.
