# Tests of two lifetimes and of skipped messages

Three removals are by design: a group that was active for under an hour expires, a persistent MQTT 3.1.1 session ends after 30 days offline, and MQTT 5 requires
that a message above a subscriber's Maximum Packet Size is skipped. A developer (a model) checked that an operator can lengthen both lifetimes and sees each removal.

| Claim | Test | New |
|---|---|---|
| The configuration file accepts longer values for both | `NodeConfigReaderTest.shouldAcceptLifetimesAboveDefaults` | yes |
| A briefly active group stays for `group_retention`, and `onelog_metadata_groups_expired_total` counts each removal | `CommandSubmissionTest.shouldKeepBrieflyActiveGroupsForConfiguredRetentionAndCountEach` | yes |
| On real nodes, protecting a briefly active group keeps it, and health names a removed group with its unread records | `GroupProtectionIT` | no |
| A session and its waiting message stay for `max_session_expiry`, at 30 and 365 days, and `onelog_session_expired_total` counts each removal | `SessionLifetimeTest` | yes |
| On real nodes, a stock 3.1.1 client's session gets a raised limit | `SessionExpirySettingIT` | yes |
| A skipped message counts once in `onelog_mqtt_packets_discarded_total` | `DeliveryTest.shouldDiscardDeliveryAboveClientMaximumPacketSize` in `mqtt` | no |
| A real gateway's `/metrics` counts the skips, and later messages arrive | `Mqtt5FeaturesIT.shouldSkipMessageAboveMaximumPacketSizeWithinReceiveMaximum` | the metric |

Two limits remain. A session gets a raised limit only at its next CONNECT, so the setting does not help a device that is already offline. The user docs named neither
that nor the setting, and now do. Expired sessions and skipped messages are counted, but the counters do not name the client.
