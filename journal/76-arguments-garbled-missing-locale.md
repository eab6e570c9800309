# A missing locale garbled the arguments of commands

**Found by:** the tester of the operator's tools and that of access control (both models).

**Symptom:** With a `LANG` that the host lacks, `publish` stored U+FFFD for every byte outside ASCII, and `device revoke` revoked
another id. Both exited with 0.

**Cause:** The launcher chose `C.UTF-8` only for a locale that was named `C` or `POSIX`, but the JVM also falls back to ASCII for
a missing one.

**Fix:** The launcher asks `locale` for the effective character set. The command refuses any argument in which the JVM has
replaced bytes.

**Test:** `VerdictsIT.shouldKeepArgumentsIntactIfLocaleIsMissing` and `shouldRefuseArgumentThatIsNotTextInLocale`.

**Cost:** A name that really contains U+FFFD needs the HTTP API.
