# An abandoned change of settings replaced a newer one

**Found by** a model tester, by reading, and reproduced in the simulated runtime. A node was cut from its peers for 0.3 or 1.5 s. Its client gave up an AlterConfigs, and set another value through another node.
When the link returned, the old value replaced it. An abandoned DeleteTopics was executed likewise.

**Cause.** A node checked the client before the request started, which then waited for the controller.

**Rule.** A destructive request starts only after the controller has answered, and while its client is still connected.

**Fix.** `MainLoopApis` puts a barrier and a check of the close before each one. AlterConfigs also checks before it repeats a compare-and-set, since the conflict may be its client's later change.

**Cost.** One round trip to the controller for each such request. Without a controller, the refusal can take longer, until the node is isolated.

**Left.** A cut that begins in the round trip after the barrier still delays the command. AlterConfigs then applies only if the settings are those that it has read.

**Tests.** `AbandonedRequestTest.shouldNotApplySettingThatCutLinkHasDelayedAfterNewerOne` and `shouldDeleteTopicBehindCutLinkOnlyIfClientStillWaits` failed before the fix.
In `RecreatedTopicOffsetsTest.shouldAcknowledgeOffsetDeletionOnlyOnceItAppliesToNewTopic` the barrier now brings the new topic first, so the test expects the first attempt to apply, where it expected the second.
