# A Produce request in the queue of expensive batches ignored its timeout

**Found by** the tester of scale (a model). Requests with a timeout of 30 s were answered after 108 to 117 s.

**Cause.** The timer and the check for a lost quorum started only when every batch had been validated.

**Fix.** Both start with the request. When it ends, its queued batches are released and never appended. With `acks=0` the timer still waits,
since that producer cannot resend.

**Test.** `ProduceHandlerTest.shouldTimeOutInQueueOfExpensiveBatches`.
