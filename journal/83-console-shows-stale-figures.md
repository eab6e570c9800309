# The console showed stale figures as current

**Found by:** a reviewer of release 0.1.0 (a model).

**Symptom and cause:** it showed `healthy` for the 15 s until a request to a hung node timed out, counted an unreachable node's
connections as 0, and looked a device up only once.

**Fix:** the status becomes `unknown` after 4 s without a response, a sum is unknown while a node is unreachable, and every poll
refreshes the device. By reading, the two other reports, of a status after the end of a login and of data after Log out, were
already fixed.

**Test:** `checkStaleFigures` in the browser script of `ConsoleIT`.
