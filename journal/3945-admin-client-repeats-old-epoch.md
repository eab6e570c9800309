# librdkafka's admin client repeated an old leader epoch

**Found by** a model tester. After a stream's restore, `list_offsets` of librdkafka 2.14 failed with `FENCED_LEADER_EPOCH` for over two minutes.

**Cause.** It takes the leader and its epoch from its metadata cache, which no error of that call refreshes. So any change of leader does it, if the former one keeps running. A disconnect refreshes the cache.

**Fix.** `StaleEpochCheck` closes a connection after its second such response.

**Rejected.** Ignoring the epoch helps only while the same node leads. Closing after the first response would disconnect consumers, which refresh by themselves.

**Cost.** Two calls still fail. A consumer that is fenced twice on one connection may reconnect.

**Test.** `ForwardedRequestTest.shouldCloseConnectionAfterSecondOffsetQueryWithOldEpoch` failed before the fix.
