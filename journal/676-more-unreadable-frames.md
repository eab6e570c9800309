# Produce accepted more frames that only Java clients can read

**Found by** the tester of the Kafka fixes (a model), with variants of journal 605. No stock producer was seen to send one.

| Frame | Stops |
|---|---|
| LZ4 with a wrong content size or content checksum | librdkafka, kafka-python |
| gzip with a reserved flag | librdkafka |
| LZ4 whose end mark has the highest bit set; Snappy framing of a version other than 1; zstd records after the first frame | kafka-python |

**Cause.** Validation used libraries that ignore these fields.

**Fix.** `StrictDecompressor` refuses each with `CORRUPT_MESSAGE`. Stored batches are read as before.

**Test.** `KafkaDecompressorTest.shouldRefuseProducedFrameThatSomeClientCannotRead`, whose seven cases failed without the fix.
