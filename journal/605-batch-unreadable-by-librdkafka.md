# Produce accepted compressed batches that librdkafka cannot read

**Found by** the tester of the clients (a model). kcat silently skipped the records of a second gzip member, and stopped at bytes after an LZ4 or zstd frame.
No stock producer was seen to send such a batch.

**Cause.** Validation used the Java client's streams, which read further gzip members and ignore trailing bytes.

**Fix.** `StrictDecompressor` refuses both with `CORRUPT_MESSAGE`, before anything is acknowledged. Stored batches are read as before.

**Tests.** `KafkaDecompressorTest.shouldRefuseProducedBytesAfterLastFrame` and `shouldReadSecondGzipMemberOnlyInStoredBatch`. They need the new class, so only the
tester's script was seen to fail before the fix.
