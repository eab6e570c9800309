# An abort whose repetition got 409 was not logged

**Found by** [a tester's reading](3217-open-leads.md) (a model), and not reproduced on real processes.

**Cause.** The node repeats an abort across a failover. If the first attempt took effect and a new producer has begun the next transaction, the repetition is refused, and the audit log skipped refusals.

**Fix.** Once an abort has been sent, any failure is logged as "may have applied".

**Tests.** `TransactionRoutesTest.shouldMarkAbortAsSentAlthoughItIsRefused` and `ChangeLogTest`.
