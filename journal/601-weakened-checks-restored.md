# Three checks had been weakened

**Found by** the reviewer of the tests' history (a model), by reading. None of the three hid a fault of the product.

| Check | What had changed | Now |
|---|---|---|
| `ConsumerProtocolMember` | After a false report of two owners, the group committed an offset, so that it never expired. | It commits nothing. If the member with the lower epoch joined over 5 s after the other asked for its epoch, an expiry may have restarted the epochs. Neither of the two may then leave, and one must be fenced. Other overlaps are checked as before. |
| `LargeMessageTest` | The delivery of 4 MiB to 48 resuming sessions was deleted. | It is back, unchanged. |
| `ReadsAfterRestartTest` | The case of one returning node was deleted when that case began to wait for the third. | The wait must name the absent node, and `accept-loss` must end it with every record intact. |

With a temporary change that gave every seed the group and silenced its members for up to 30 s, seeds 0 to 49 passed.
Thirteen had overlaps. That run preceded the 5 s condition, which a reviewer asked for, because the new rule had also applied to concurrent joins.
