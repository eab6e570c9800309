# P-521 peers and Chromium's WebSocket

## P-521 stays refused

BoringSSL verifies P-521 signatures only after `SSL_CTX_set_verify_algorithm_prefs`. Neither `SSL` nor `SSLContext` of netty-tcnative 2.0.85 has that call,
and its library exports only the JNI entry points.

| Option | Against it |
|---|---|
| The JDK's engine for such clients (reasoned) | The server lists its signature schemes before the client shows a key, and nothing in the ClientHello or the CA tells the key. It would have to serve every client. |
| The JDK's engine after a failed attempt (reasoned) | The answer would depend on an address's history, and the next attempt may reach another gateway. |
| An own build of the library (reasoned) | A native tool chain for two architectures |
| Calling the function by its address in the library's ELF symbol table (built; the tests passed on x86-64) | It is no API. A stripped library would stop every TLS listener, and a changed signature would corrupt memory. |

The last was removed in review. The fix is a setter in netty-tcnative. [2741](2741-p521-through-the-jdk.md) later added the JDK's engine as an option.

## Chromium

Chromium cancels a WebSocket whose server asks for a certificate. The expected failure proposed to omit the request for ALPN `http/1.1`, but that would lock out
libraries that offer it and log in with a certificate. A second port would leave the default broken. The request is omitted only if it is optional and the ClientHello
also has GREASE and Encrypted Client Hello. A client that imitates this gains nothing, since it may omit an optional certificate anyway.

`TlsIT` logs in from a real Chromium, which gets `closed` without the change. `TlsListenerTest` checks that ALPN alone still gets the request. Other browsers were not tried.

Simpler rules were weighed in review. Each refuses a login that works today: ALPN alone matches such libraries, and GREASE with ALPN matches any library on
BoringSSL that enables GREASE. The narrow rule only ever withholds an optional request, and where it misses, the behaviour is that of before.
