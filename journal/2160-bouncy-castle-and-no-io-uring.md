# Certificates through Bouncy Castle, and no io_uring

**Certificates.** `Der`, `Pem` and `CertificateAuthority` encoded ASN.1 by hand. That is security code off every hot path, so Bouncy Castle 1.87 now builds
certificates, wraps PKCS #1 and SEC 1 keys, and reads and writes PEM. No provider is registered: the JDK still signs, and BoringSSL still runs the handshakes.

`PemReader` takes a boundary only at the start of a line. The old reader also took indented files, a byte order mark and files on one line, so `Pem` first puts each
boundary on its own line (`PemTest`). The subject key identifier is now the SHA-1 form of RFC 5280. Existing authorities keep theirs, because a leaf copies its issuer's.

**io_uring.** Batched sends were off by default, and [saved no CPU time](58-socket-path.md). `IoUring`, `SendBatch` and `tuning.transport.io_uring_enabled` are deleted.
Commit 0a980aa has the code.
