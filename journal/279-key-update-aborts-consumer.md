# Open: a Java consumer's TLS 1.3 key update aborts its connection

Found by the tester of clients and connectors (a model). A Java consumer asks for new keys after 137 GB on one connection. With
`jdk.tls.keyLimits` lowered to 8 MiB, reading 200,000 records of 400 bytes aborted 6 connections. The consumer reconnected and read everything.

**Cause.** BoringSSL refuses more than 32 KeyUpdate messages in a row. The tester inferred that the JDK sends one for each record that it still reads under the old key.

**Why it is open.** The node could update its key first, but the binding does not offer `SSL_key_update`, and its native library does not export it.

**Test, expected to fail.** `TlsListenerTest.shouldContinueAfterManyConsecutiveKeyUpdates`.
