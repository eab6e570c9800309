# `onelog health` failed against a node of 0.1.0

**Found by:** a tester (a model), just before an upgrade.

**Symptom:** The command threw a `NullPointerException`.

**Cause:** That release's response has no `warnings`.

**Fix:** `Health` decodes the missing field as an empty list.

**Test:** `HealthTest.shouldDecodeResponseWithoutWarnings`.
