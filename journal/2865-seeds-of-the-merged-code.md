# Three simulator seeds that failed on the merged code

Every change draws the seeds anew. On 50a95227, three of the seeds 0 to 999 failed.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 841 | An abort succeeded with producer id -1 | [The fence after a loss](2701-epochs-after-a-loss.md) | That sender is fenced |
| 66 | An abandoned transaction with a timeout of 6 s still held its readers after 33 s | The three clocks were 8, 16 and -25 s off after a power loss. A timeout waited for the lower bound of time, whose distance has no limit. | The uncertainty counts for at most one more timeout, since an early abort loses nothing |
| 344 | The latest cut lacked a shard of a deleted stream | The collector spared a stream only for cuts whose own object was already in the store. With the seed's short `deleted_stream_retention` it overtook a slow cut; the default is a day. | The heads of later cuts protect the stream too |

The causes of 66 and 344 are inferred from their logs and the code. Each seed passes with its fix, and neither has a test of its own yet.
