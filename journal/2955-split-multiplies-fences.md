# A split multiplied the client fences

**Found by** a model tester. After 180,000 connects, a split from 6 to 360 shards stopped all nodes with `OutOfMemoryError`, and two again at each restart.

**Cause.** A fence names no key, so each child got all of its parent's, without any admission.

| Option | Outcome |
|---|---|
| Send only floors | Safe, but a floor refuses every connection whose gateway has yet to renew its ownership epoch, so a busy fleet would see disconnects in each split. |
| Collect the parent's old fences first, and send floors only if the rest is still too large | Chosen. Two collections, 3 s apart, leave the fences of the last seconds. |

A child gets at most half of its equal part of the budget. For the logs of earlier releases, a child replaces its fences by floors in memory when the node's share is four times full. That only refuses more.

**Cost.** Such a hand-off starts up to 6 s later, while publishes continue. If a storm lasts, some connections are closed retriably.

**Test.** `SplitStateTest`.
