# A CONNECT with a will revealed user names

Found by the tester of access control (a model). With a wrong password and a forbidden will, a user's name got 0x86 after 250 ms, and any other name 0x87 at once.

**Cause.** The gateway reported a denial by the rules before the session shard had checked the device's password. A refused token was not delayed either.

**Fix.** The gateway sends its denial along in `Login`, and the shard reports it only after the password has matched. A refused token is delayed like a wrong password.

**Tests.** `AuthenticationTest.shouldRefuseForeignWillOnlyAfterPasswordCheck` and `shouldAcceptTokenOfClientIdUntilItExpires` in `mqtt`;
`CredentialTest.shouldReportDenialOfGatewayOnlyAfterRightPassword`.
