# A login token kept a certificate's access after its CA was removed

Found by the tester of access control (a model), who created an administrator with such a token 15 s after the removal.

**Cause.** The token kept only the user, and not the certificate that had proved it.

**Fix.** `CertificateCaller` verifies the login's certificate at each use of the token, which also covers its expiry.
Such a token keeps its closed connection's objects in memory.

**Test.** `CertificateLoginTest`.
