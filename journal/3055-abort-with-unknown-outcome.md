# An abort was answered with 503, took effect and was not logged

**Found by** a model tester, with a node that was cut off during the request.

**Cause.** The route mapped every unanswered call to 503, also the abort and the description that follows it.

**Fix.** An unanswered abort gets 504, which is logged. A confirmed one succeeds without the description. A change of a stream whose added shards are then refused is logged as partly applied.

**Test.** `TransactionRoutesTest`.
