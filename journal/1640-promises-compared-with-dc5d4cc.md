# The promises compared with release dc5d4cc

A developer (a model) compared `docs/concepts/guarantees.md` with that release's, and read each changed sentence of the other user pages. This compares texts; it does not test the promises.

## Weakened without a fix

Each promise stands, and its page refers to the README's known issue.

| Promise | Weaker text | Known issue |
|---|---|---|
| An older disk repairs itself before it votes or answers | It may answer until a peer or a checksum shows the fault. | [`older-copy-answers-alone`](1641-older-copy-answers-alone.md), new |
| An expired message is sent only if an earlier connection may have received it | That includes unsent ones. | `unsent-qos2-counts-as-started`, new |
| Running Kafka clients continue in a topic that is created again | Not franz-go | `franz-go-keeps-deleted-topic-id` |
| A normal DISCONNECT discards the will | Not on a cut-off gateway | `isolated-disconnect-publishes-will` |
| The tested clients lose nothing, and rewind with one call after a kill | KafkaJS, librdkafka 2.0 and Mosquitto's bridge need workarounds. | `kafkajs-retry-drops-records`, `kafkajs-dials-killed-node` and two rows without a test |

P2 had also lost its promise on Fetch responses without records. No fix required that, so it is restored.

## Weakened as the cost of a fix

| Promise | Now | Journal |
|---|---|---|
| P3, P7: devices can subscribe while a shard is unavailable | A new filter that overlaps its stream waits. | [561](561-subscription-start-in-outage.md) |
| P4: a session expires after its interval | Downtime and its shard's outages do not count. | [500](500-forward-clock-step-expires-early.md), [1600](1600-shard-outage-counts-toward-expiry.md) |
| A valid position in a re-created topic is stored | Some are refused (`commit-after-seek-refused`, `former-member-commit-refused`). | [1437](1437-former-member-commit-refused.md), [1438](1438-older-java-member-keeps-position.md) |
| P5: connected devices need no controller | They are disconnected after 30 s if no session shard works either, and after 5 minutes if their own does not. | [660](660-gateway-lease.md), [800](800-controller-outage-disconnects-devices.md), [1220](1220-outage-postpones-wills-without-bound.md) |
| P8: writes continue without a majority of clocks | They wait after a restart with two clocks that disagree. | [509](509-fast-clock-stamps-after-restart.md) |
| P8: any two of three nodes recover from a power loss | They wait for the third. | [133](133-copy-after-common-crash.md) |
| CONNACK never waits for the old gateway | It waits up to 5 s. | [384](384-takeover-ignores-disconnect-expiry.md), [822](822-connack-waits-for-frozen-gateway.md) |
| A lost gateway's wills wait 15 s | A will delay starts after 37 s. | [900](900-cut-gateway-expires-connected-session.md) |
| A close by the server names its cause | An unanswered CONNECT with a will gets no CONNACK. | [1572](1572-isolated-refusal-publishes-will.md) |
| A planned stop ignores only QoS 1 and 2 publishes | It drops the QoS 0 messages behind them. | [213](213-release-reorders-qos0.md) |
| Produce stores a record with an old timestamp | It refuses an expired command. | [505](505-slow-producer-clock-expires-commands.md) |
| A fault that all gateways share does not fail readiness | An expired lease does. | [800](800-controller-outage-disconnects-devices.md) |
| A stopped gateway does not keep a withdrawal of access pending | It does. | [164](164-refused-connection-is-no-confirmation.md) |
| Connections between nodes outlive a certificate's expiry | They close. | [510](510-node-connection-outlives-certificate.md) |

## Exceptions that the release already stated on another page

- P1: a hold ends when its group, session or message expires.
- P3: a new subscription gets earlier retained messages.
- P4: an established group can expire once all its streams are released.
- An offline session keeps no QoS 0 messages, expired QoS 1 deliveries are not resent, and control characters are escaped.
- `accept-loss` repeats its request.
