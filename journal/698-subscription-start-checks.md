# Two checks were lost with the exact subscription start

**Found by** a reviewer of the tests that [that fix](561-subscription-start-in-outage.md) changed (a model).

- `RetentionHoldTest` expects a first subscription to wait for a majority of voters. Its stream's leaders were unreachable too, which now
  holds the SUBACK by itself. The test moves them to the session's node.
- No test resolved a deferred start that the previous release had logged. `UnavailableSourceTest` does. Ten sessions that had subscribed
  during an outage on that release also got exactly their messages after a real upgrade.
