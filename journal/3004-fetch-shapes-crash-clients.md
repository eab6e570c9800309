# Four shapes of Fetch responses crashed or stalled clients

**Found by** model testers, with stock clients.

| Shape | Effect | Now |
|---|---|---|
| An abort marker whose transaction has no batch in the response was not listed | aiokafka 0.7 and @platformatic/kafka crashed at every start | It is listed from the marker's offset |
| Empty batches of a restore's gap followed old records | kafka-go panicked | A response ends before an empty batch |
| An empty batch alone | kafka-python 2.0 crashed, and kafka-go read the partition again | Only from Fetch version 11 on |
| A follower answered `OFFSET_NOT_AVAILABLE` for an offset outside its leader's range | librdkafka 2.0 repeated the Fetch there for five minutes | `OFFSET_OUT_OF_RANGE` without a high watermark, once the leader has confirmed its range |

KafkaJS takes one aborted transaction from the list per record. The order of first offsets could make it take one too late, so the list is in the order in which the response reaches them.
The marker of a transaction without records is not listed after another one of its producer that has batches there, as in Kafka, because @platformatic/kafka keeps one range per producer.

**Tests.** `PartitionTransactionTest.shouldListTransactionOfEachAbortMarkerInOrderOfResponse`, `SkippedOffsetsFetchTest.shouldEndResponseBeforeEmptyBatch` and `shouldSendNoEmptyBatchInOldVersion`,
and `FollowerFetchTest.shouldSendConsumerWithRackBackForOffsetOutOfRange`.

**Cost.** A `read_committed` Fetch visits each batch header. Before version 11, an idle consumer's position stays before skipped offsets until the next record, so it shows a lag.

**Rejected.** Without any empty batch, a Java or librdkafka consumer would never reach the end offset of an idle partition. A control batch in its place is a record to kafka-python 2.0.
