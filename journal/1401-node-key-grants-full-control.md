# A node's key grants full control

**Found by** a review of the journal and the documents (a model). With a gateway's identity, a command that creates an administrator is applied.

**Cause.** The controller trusts each node to have authorized its commands, and sends each node all password hashes. A fix needs end-to-end credentials in commands.

**Fixed** by [privileges of node keys](2740-node-key-privileges.md).

**Test.** `NodePrivilegeTest`, `GatewayPrivilegeIT`.
