# A will above the retained quota: two failed attempts

`will-above-quota-removes-retained` stays open; see entries 224 and 566. Both attempts ran in `RetainedQuotaTest`, whose quota is 1,000 bytes and capacity 2,000.

1. **Always store a will that replaces a message.** The bug's test passed. But three 1-byte messages, each replaced by a will, grew the table to 6,264 bytes, and
   even a 1-byte replacement was then refused. The table has no memory bound, and one client can block the shard's retained publishes.
2. **Defer the will until it fits**, as for tombstones. The bug's test got `RETAINED_QUOTA_EXCEEDED` for a will that can never fit. It would reach no subscriber, and
   the earlier message would stay.

The reservation at CONNECT of entry 566 was not built, for lack of time. These results do not rule it out.
