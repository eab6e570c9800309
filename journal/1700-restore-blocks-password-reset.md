# After a restore, the password reset and `accept-loss` waited for each other

**Found by** the tester of the operator's tools (a model). It restored a secured cluster's node-by-node backup and reset the administrator's password as documented. `health` and `accept-loss` failed on every node with "cannot check credentials now", and the cluster stayed down.

**Cause.** The reset is a controller command. The controller waited for `accept-loss`, which only the backup's saved users could authenticate.

**Fix.** Until its reset has a final result, the resetting node's HTTP API also accepts the new password of `admin` (`PendingResetAuthenticator`). That login may only describe and manage the cluster. Requests that need another permission get 503 until the reset has committed, and a console login ends with the reset.

**Test.** `RestorePasswordResetIT`, which failed first with 503 for `/v1/health`.

**Cost.** While a reset is pending, a wrong password for `admin` is hashed twice. A successful cluster command through that node does not prove that the reset has committed; its log line does. The result can follow the commit by three failure timeouts, during which the new password stays valid for cluster operations on that node even if it is changed again.
