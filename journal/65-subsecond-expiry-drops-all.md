# A message expiry below one second dropped every message

**Found by:** the tester of the follow-up leads (a model).

**Symptom:** After `stream alter commands --message-expiry 900ms`, 0 of 20 commands were delivered.

**Cause:** The command rounded down to 0 s. The HTTP API accepted that, and also negative and overflowing values, because only the
Kafka setting had a range check.

**Fix:** The command rounds up. `StreamConfig` checks the range for both APIs, and maps a stored value outside it to the nearest
valid one.

**Test:** `AdminCommandsIT.shouldRoundMessageExpiryUpToSeconds` and `shouldRefuseInvalidRequest`.
