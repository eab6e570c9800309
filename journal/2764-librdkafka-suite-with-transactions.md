# librdkafka's suite beside Kafka, with its transaction tests

librdkafka at a0b50d36e, against three nodes without security, five tests at a time, on a heavily loaded machine. [Entry 2786](2786-results-of-librdkafka-tests.md) has the command and the earlier results.
Kafka 4.4 ran with `StandardAuthorizer` and `allow.everyone.if.no.acl.found=true`. The runner aborts in `free` after it has reported its result, so that report counts, and not the exit code.

| Broker, with `classic` groups | Passed | Skipped by the suite | Failed |
|---|---|---|---|
| Onelog | 88 | 13 | 6 |
| Kafka 4.4 | 92 | 13 | 2 |

With `consumer` groups, which did not run on Kafka, Onelog passes 86, skips 15, and fails the same 6.

The transaction tests 0098, 0103, 0129 and 0137 pass on both. 0098 had always been skipped, because it needs RapidJSON and a Java producer; so had 0053 and 0110.
Those three ran separately on Kafka, and 0098 on Onelog, once its Java helper compiled. Kafka failed 0052 once, by a timeout, and passed a second run.

| Fails on Onelog | On Kafka | Reason |
|---|---|---|
| 0109, 0115 | pass | They add a deny ACL for `User:*`. |
| 0119 | times out twice | It adds ACLs for `User:*` too. |
| 0194, 0196 | pass | They set a quota for a client id. A client chooses that id itself, so Onelog's quotas belong to users. |
| 0081 | times out | It stops at CreateAcls. Its parts are below. |

Of the 22 parts of 0081, run separately, Onelog passes 14, one of which runs nothing. Kafka passes 18. Its four failures appear to be races of the test with Kafka's propagation of metadata.

| Parts that fail on Onelog | On Kafka | Reason |
|---|---|---|
| CreateAcls; DescribeAcls, DeleteAcls | passes; fail | The listener does not authenticate, so it answers `SECURITY_DISABLED`. |
| UserScramCredentials | passes | It changes a password, which only `onelog user` does. |
| AlterConfigs, IncrementalAlterConfigs, DescribeConfigs_groups | pass | They change broker settings, or use group settings. |
| DescribeCluster | passes | It expects 7 authorized operations on the cluster, and Onelog has 4. |

AlterConsumerGroupOffsets, which failed in the earlier run, passes. Each remaining difference is a refusal that [the administration page](../docs/reference/kafka-administration.md) states, or an operation that Onelog does not have.
