# A command with its reading's headers missed a no-local subscriber

**Found by:** the tester of the follow-up leads (a model).

**Symptom:** A device with a No Local subscription got 0 of 20 commands that had been derived from its readings.

**Cause:** The copied `mqtt.publisher` made each command the device's own message.

**Fix:** `mqtt.origin` lists that header too; see [60](60-commands-inherit-reading-flags.md).

**Test:** `MessageMappingTest.shouldNotTakeDerivedCommandForMessageOfReadingsPublisher`.
