# The command sent new passwords without TLS

Found by the tester of access control (a model). Without `--user`, `user create`, `user set-password`, `device set-password` and
`device import` sent passwords in plaintext to any address.

**Cause.** Only the login's password was checked.

**Fix.** Each of them calls `ApiClient.checkPasswordTransport` before it reads a password.

**Test.** `PasswordTransportTest`.
