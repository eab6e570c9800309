# Results of librdkafka's broker tests, on development builds of 0.1.0

[confluentinc/librdkafka](https://github.com/confluentinc/librdkafka) at 4c3b017c3 (2.15), run outside `scripts/test`,
without security and with one process per test number. Local-only and share group tests were left out.

```sh
ONELOG_TUNING_KAFKA_TOPICS_AUTO_CREATE=true ONELOG_TUNING_KAFKA_TOPICS_SHARD_COUNT=4 \
  ONELOG_TUNING_KAFKA_TOPICS_MQTT_ENABLED=false ONELOG_TUNING_KAFKA_GROUPS_CONSUMER_SESSION_TIMEOUT=10s \
  bin/onelog local --data-dir /tmp/onelog &
cd librdkafka/tests   # with bootstrap.servers in test.conf, and BROKERS and KAFKA_PATH set
TESTS=0001 TEST_CONSUMER_GROUP_PROTOCOL=classic ./test-runner -L -p1 -V 4.1.0
```

| Broker | Group protocol | Passed | Skipped by the suite | Failed |
|---|---|---|---|---|
| Onelog | `classic` | 87 | 9 | 6 |
| Onelog | `consumer` | 86 | 11 | 5 |
| Kafka 4.4, three brokers | `classic` | 92 | 9 | 1 |

The passes are as the suite reports them. Four of Onelog's 87 (0028, 0047, 0107 and 0111) return without running anything, so
only 83 test the broker. The other rows have not been adjusted for such tests either.

Onelog's rows are single runs on a heavily loaded machine. The tests that use transactions (0055, 0061, 0103, 0129 and 0137) were run separately, at a0b50d36e, whose runner aborts in `free` after it has reported a pass. Four of Kafka's passes took a second run, with its default
initial rebalance delay. The skipped tests need a SASL listener, RapidJSON or an old message format, are local, or are switched off
for that protocol.

| Failed | On Kafka | Reason |
|---|---|---|
| 0055 | passes | On a heavily loaded machine it misses its latency bounds, by a few milliseconds. |
| 0109, 0115 | passes | They add a deny rule with `kafka-acls`. Onelog has [access rules](../docs/operations/security.md#kafka-clients) instead of ACLs. |
| 0119 | times out | The same |
| 0081 | passes | It stops at CreateAcls. Its parts are below. |
| 0011 (`classic`) | passes | It expects 100 records in one batch. The invalid ones failed alone, apparently because the client sent single records. It passed in the seven other runs. |

Of the 22 parts of 0081, run separately, 13 pass:

| Failed parts | Reason |
|---|---|
| CreateAcls, DescribeAcls, DeleteAcls, UserScramCredentials | Rules and users are managed with `onelog rule` and `onelog user`. |
| AlterConfigs, IncrementalAlterConfigs, DescribeConfigs_groups | They use broker or group settings, such as a Kerberos interval, which Onelog refuses. |
| DescribeCluster | It expects 7 authorized operations, and Onelog reports 4. |
| AlterConsumerGroupOffsets | Its rewind was refused in that run, and the part has not been run again. The same sequence succeeds with the admin client of librdkafka 2.14. |

Tests that assume a quiet cluster fail occasionally: 0077 on `NOT_LEADER_OR_FOLLOWER` for a query that it does not
retry, and 0033 when topics that it has deleted exist again, apparently through auto-creation.
