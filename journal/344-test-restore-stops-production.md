# A test restore took over a node of the original cluster

**Found by** the second tester of the operator's tools (a model). Copies of the voters ran at other addresses. The original shards lost their leaders, and the original voters later counted as older copies.

**Cause.** A copy dials the storage nodes that its directory names. They took each new process for a restart, and adopted its generations.

**Fix, in part.** A node refuses a process that advertises another address than the known one, while another process with that node id is connected.
`NetworkMessengerTest.shouldRefuseSecondProcessAtAnotherAddressWhileNodeIsConnected` covers it.

**Cost.** A node that changes its address after a power loss waits up to 3 s for the old connections to time out.

**Second fix.** A node that is not connected to the original closes the first connection from another address, and dials the known one. It accepts the
process only if that dial fails or reaches the same process. `shouldRefuseCopyThatConnectsBeforeRunningOriginal` was an expected failure. A node that is known
under another name than it advertises loses its first connection, and the messages on it.

**Still open.** While the original does not answer, a test restore and a real move of the directory to a new host send the same bytes. The move must be accepted,
or its records are lost, so no rule can refuse the copy. `shouldRefuseCopyWhileOriginalIsUnreachable` is expected to fail.
