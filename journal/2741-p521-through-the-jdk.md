# P-521 through the JDK's provider

**Problem.** BoringSSL [verifies P-521 only after a call](2363-p521-and-chromium.md) that netty-tcnative lacked. Its master branch has had `SSLContext.setVerifyAlgorithmPrefs` since
commit 5cd8061 of 2026-12-10, three days after 2.0.87, the newest release. With 2.0.88, one call in `NativeContext` makes P-521 the default.

**Choice.** Until then a listener can use the JDK's engine behind `TlsSession`. It does if `provider` says so, or if it verifies clients and its CA file or its own certificate has a P-521 key.
On the cluster port the node's own key does not count: the other nodes would still refuse it, so a renewal with such a key must keep failing its self-check.

**Cost.** [Journal 22](22-tls.md) compares the two libraries. Listeners without such keys are unchanged.

**What failed.** A session timeout of 1 s was meant to prevent resumption. The JDK still resumed from its ticket, so a client whose certificate had expired got a close
without an alert. Each connection now has its own `SSLContext`, and nothing resumes.

**Key updates.** The JDK has no limit on them, so `tls.kafka.provider = "jdk"` also avoids [the aborted consumer](279-key-update-aborts-consumer.md). `JdkSession` allows 64, and one more for each record
that it sends. With BoringSSL that issue stays open: closing the connection before 137 GB would cost the consumer the same reconnect.

**Tests.** `JdkProviderTest`, `NodeAuthenticationTest`, and ten tests of `TlsListenerTest` with both libraries.
