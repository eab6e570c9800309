# The drop of an oversized QoS 2 message is committed before later deliveries

**Problem.** A gateway skipped a message above the Maximum Packet Size and sent the next ones at once. If a crash lost the drop and the device returned with a higher limit,
it got the old message after them, and at QoS 2 it ignored their resends.

| Option | Result |
|---|---|
| Log each connection's limit, and let the leader drop | Not built. Only the gateway knows a packet's size, which depends on topic aliases. |
| **The gateway defers later entries until the drop is committed** | Chosen. It uses the commit that precedes a PUBREL, and omits the PUBREL. No format changes. |

Each such message costs its connection one commit. QoS 1 is unchanged, because its resends already repeat the later messages.

**Test.** `InDoubtExchangeTest.shouldNotDeliverOversizedMessageAfterLaterOneIfCrashLosesItsDrop` fails without the change. The simulator has no checker, because its devices set no limit.
