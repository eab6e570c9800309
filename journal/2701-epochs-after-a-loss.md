# Transactional ids after a loss

**Problem.** An accepted loss in `__transactions` could lower an id's epoch below the one that partitions had seen. They then refused every new producer of that id, until its epoch had caught up.
A surviving producer could also commit the second half of a transaction whose beginning was lost.

**Rule.** No producer id and epoch from before a loss or a restore is continued. The id's next producer gets a new producer id, which no partition has seen.

| Option (reasoned) | Verdict |
|---|---|
| Skip epochs | There are only 32,767, and KIP-890 uses one per transaction |
| A new producer id for every new producer | Each restart would leave state in every partition, and a zombie would get another error than from Kafka |
| Rewrite all ids when the loss is accepted | One burst of up to the whole table |
| **Compare the id's last transaction number with the last loss** | Chosen. The number contains the leader epoch, which a loss raises by 65,536. InitProducerId raises the number, which records that it is done. |

An ongoing transaction is aborted, and a decided one is completed. The fenced producer is not recorded as the id's `previous` one: its commit of a lost transaction would pass as the repetition of an earlier commit.

**Tests.** `TransitionsTest`, and `CutRestoreTest` for the same rule after a restore.

**A bug of this fence.** Simulator seed 841 repeated an abort after the fence. The reply was a success with producer id -1, because only a sender with an exhausted epoch brings a spare id. That sender is now fenced, and initializes again.
