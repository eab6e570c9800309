# A cluster that was being restored refused valid passwords

**Found by** `RehearsalIT`, in 1 of 6 runs on a busy machine: `node wait` got "wrong user name, password or certificate" for the original's password.

**Cause.** Nodes register before the backup is imported, because the import waits for enough storage nodes. Until then the controller took every command on its empty state.
A node's `admin_password_file` created `admin`, so that password was accepted for a moment, and the original's was refused finally. The import then erased that user,
and with it any other acknowledged change, such as a password reset. An OffsetFetch passed its barrier and found no offset (by reading).

**Rule.** A cluster that awaits its backup decides nothing that the backup would change.

**Fix.** From cluster version 4, `ClusterMembership.isRestoring` records that state. The controller refuses every command but those about nodes with `OVERLOADED`, barriers included.
Such an image grants no lease, so it is never up to date, and each refusal that it implies is retriable. The administrator's bootstrap already retries, so a reset now applies after the import.

Treating every unformed cluster like this would have needed no format, but users could then not be created before a new cluster's last node has joined.

**Cost.** One flag in the membership. With security, an operator cannot log in to a restore that waits for nodes; `onelog restore` prints how many it needs.

**Test.** `RestoreTest.shouldDecideNothingThatBackupWouldChange`.
