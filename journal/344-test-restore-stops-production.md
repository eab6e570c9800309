# A test restore took over a node of the original cluster

**Found by** the second tester of the operator's tools (a model). Copies of the voters ran at other addresses. The original shards lost their leaders, and the original voters later counted as older copies.

**Cause.** A copy dials the storage nodes that its directory names. They took each new process for a restart, and adopted its generations.

**Fix, in part.** A node refuses a process that advertises another address than the known one, while another process with that node id is connected.
`NetworkMessengerTest.shouldRefuseSecondProcessAtAnotherAddressWhileNodeIsConnected` covers it.

**Cost.** A node that changes its address after a power loss waits up to 3 s for the old connections to time out.

**Still open.** While the original is not connected, a copy looks like a node that has changed its address. `shouldRefuseCopyThatConnectsBeforeRunningOriginal` is expected to fail.
