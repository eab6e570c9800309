# A small write-ahead log could not hold a valid batch

**Found by:** the tester of earlier leads (a model).

**Symptom:** With `storage.wal_bytes` of 4 MiB, one batch of 2 MiB stopped two nodes.

**Cause:** An entry may take half of the log, and nothing compared the setting with the largest entry.

**Fix:** A node exits with code 2 unless the log has 16 MiB, and eight times the largest record. It checks before it touches its
data.

**Cost:** A node with a smaller `wal_bytes` needs a larger value before it starts.

**Test:** `ResourceBudgetTest.shouldRefuseSizeThatCannotBeStored`.
