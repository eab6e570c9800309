# A retained will reserves its space before CONNACK

**Problem.** A will cannot be refused when it is due. Above the quota it was retained as a reference until retention deleted its record, or not at all.

**Rule.** The CONNECT is the last moment to refuse, so it is accepted only once the will's stream shard has logged a reservation. A due will is always stored whole.

| Option | Result |
|---|---|
| No limit for wills | Any client could fill the heap of the storage nodes. |
| Reserve a reference, and copy the record before retention deletes it | Not built. It needs a second form of retained message in every reader. |
| **Reserve the whole will** | Chosen. The limits are twice those of publishes, so a device whose publishes are refused can still connect. |

The session shard commits a reservation as unconfirmed before it sends a request or a release. A new leader therefore knows every reservation that may exist.
Its id is a hash of the client id, topic, size and shard, so a reconnect needs no request. A topic is charged the greater of its message and its wills.

Sessions of earlier releases have no reservation, and their wills are stored whole too.

**Checker.** The focused scenario `retained-will`. Its seeds 10, 22, 34, 46 and 58 failed without the limit of reservations, and again without their release.

**Cost.** A first CONNECT with a retained will takes two more commits, and waits while the will's shard is unavailable. That time was not measured.
Production code: 821 lines added, 173 deleted.
