# No deletion on servers that require Content-MD5

**Found** by a model tester, with a mock: every DeleteObjects got 400, so nothing expired and controller backups piled up.

**Cause.** That request always needs a checksum, and the SDK has sent CRC32 instead of MD5 since 2.30.

**Fix.** The SDK's `LegacyMd5Plugin` adds the header.

**Test.** `S3StoreTest.shouldSendContentMd5WithDeletion`.
