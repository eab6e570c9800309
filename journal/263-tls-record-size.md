# TLS records exceeded the size that a device had asked for

**Found by:** a tester (a model).

**Symptom:** A client that asked for records of 2 KiB got its 20 queued commands in one record of 4,684 bytes.

**Cause:** BoringSSL ignores `max_fragment_length` and `record_size_limit`, and consecutive writes share a record.

**Fix:** `ClientHello` reads both extensions from the ClientHello, and `TlsSession` splits application data at that size. The
library offers no way to acknowledge the extensions or to split handshake records.

**Test:** `RecordSizeLimitTest`.
