# librdkafka's admin client repeats an old leader epoch

**Found by** a model tester. After a stream's restore, `list_offsets` of librdkafka 2.14.1 failed with `FENCED_LEADER_EPOCH` for over two minutes. It stays, as `librdkafka-admin-keeps-old-leader`.

**Cause.** The call takes the leader and its epoch from the metadata cache, which none of its errors refreshes. So it needs no restore: after a plain transfer of the leadership, 8 of 8 calls failed.

**Failed attempt.** The node closed a connection after its second fenced ListOffsets. 8 of 8 calls still failed. The client's log shows that it reconnects and asks only for the brokers, because a disconnect refreshes no valid cache entry.

**Not built.** A node could ignore the epoch, and forward the query to the leader. KIP-320 prescribes the error, and a consumer's request looks the same.
