# A renewal with an expired intermediate replaced the working pair

Found by the tester of clients and connectors (a model). The node reported the files valid, and devices failed with "certificate has expired".

**Cause.** `CertificateReloader` read only the first certificate's dates.

**Fix.** It checks every certificate in the file, so an expired one that no client needs must be removed too.

**Test.** `TlsListenerTest.shouldKeepCertificateIfRenewalHasExpiredIntermediate`.
