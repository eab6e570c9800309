# 666: The cluster port kept trusting a removed CA

**Found by** a review of the promises (a model). A node whose CA file dropped the issuer of its own certificate still accepted nodes of that CA.

**Cause.** The reloader added that issuer back, so that a wrong file could not cut the node off.

**Fix.** The new authorities apply together with the previous identity, and the files are reported as invalid until they match.
Only a CA file without any usable certificate still keeps that issuer.

**Cost.** A valid but wrong CA file cuts the node off until the file is corrected.

**Test.** `NodeAuthenticationTest.shouldDistrustRemovedAuthorityWhileOwnCertificateIsInvalid`.
