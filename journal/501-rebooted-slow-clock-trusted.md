# A rebooted clock that was behind by its previous uptime stamped messages

**Found by** a reviewer of cluster time (a model), in a restart of two of three sources after a power loss.

**Cause.** A clock counted as continuous if it showed the saved time plus the monotonic time since then, even across a reboot.

**Fix.** `agreed-time` holds the kernel's boot id, which must match. A file of an earlier version has none, so no clock counts as
continuous in the first start after the upgrade.

**Test.** `ClockSynchronizerTest.shouldNotPreferRebootedClockThatIsBehindByItsPreviousUptime`.
