# `tuning.relay.min_period` was not a minimum

**Found by** a tester.

**Cause.** `SendSchedule.updateAlignment` doubled [the relay's period](3440-aligned-publish-path.md) at most once. A setting of 100 ms therefore gave 20 ms, and a shorter period of the relay gave less.

**Fix.** The period doubles until it reaches the setting. The setting's range now ends at 20 ms, the longest period that the defaults select, because the period also delays the gateway's polls.
Its description says that it applies only to aligned sends. No release has the setting.

**Test.** `SendScheduleTest.shouldKeepMinPeriodThatExceedsTwiceTheRelayPeriod`.
