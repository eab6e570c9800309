# No-local was not applied to retained messages and wills

**Found by** a review of the documented deviations (a model). A client with a no-local subscription received its own will, and a retained
message that it had published before it subscribed.

**Cause.** A message names its session only if that has a no-local subscription when it is published, and a will never did.

**Fix.** A will names the current session of its client id under the same condition. The retained table already stores each message's
client key, so a retained scan reports that, and the subscriber's client id is compared with it. No retained record grows.

**Test.** `WillTest.shouldWithholdOwnWillFromNoLocalSubscription` and
`Mqtt5FeaturesIT.shouldWithholdOwnRetainedMessageFromLaterNoLocalSubscription`.

**Limit (reasoned).** A message that is still being stored when its session makes its first no-local subscription can be delivered to it.
