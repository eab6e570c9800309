# Entries in segment files carry a keyed tag

**Problem.** An entry's checksum covered neither its length, its shard nor its position. After damage without index records, a search took
an entry inside a payload for a real one, and a zeroed entry for padding. Each fix had added a plausibility check, 431 lines in all.
A new simulator fault then showed a wider case: an ordinary read served another shard's records from a misdirected block, if only the index matched.

**Rule.** Reads and scans accept exactly the entries whose tag and checksum are right.

| Option | Result |
|---|---|
| 8 more bytes before each entry | Readers get entries back to back, so each cold read would move every byte. |
| A field in the entry header | Entries of version 1 have no room, and catch-up copies them into new files. |
| A salted CRC32C | 32 bits, against tens of thousands of guesses in one batch |
| **A 64-bit tag XORed into the checksum, version, type and flags** | Chosen. At most 16 values of those bytes are valid, so 60 bits remain. Positions and sizes do not change. |

The hash is a CBC-MAC of two AES blocks, which the JDK provides. The checksum already covers the header, so the tag covers only the shard,
file, position and length. The key is only in the manifest: without that, no segment is used anyway. It does not come from the loop's random source,
whose state a client could derive from its outputs.

The search is now safe for every read. So `recoverIndex` and its rewrite of the index file are gone, and a damaged entry no longer makes the rest of its span unreadable.
The change adds 457 lines of production code and deletes 765.

**Earlier files** are those below a file id in the manifest, and are read in place. They are never searched, so `accept-loss` gives up
everything up to their next index record. Their scan still crosses zeroed padding. Rewriting them through `repair` was first rejected, because it created a file per MiB; [entry 2202](2202-rewriting-untagged-segments.md) does it.

**Newer files.** A WAL frame of a newer version ended the log, and a newer snapshot counted as damaged. Both now stop the start, as a newer manifest did (`FormatVersionsTest`).

**Checker.** The fault `MISDIRECTED_WRITE` overwrites one shard's segment with another's. With tags disabled, 5 of the seeds 0 to 199 failed for it, of 35 that had the fault:
77 and 182 served another shard's records (P2), and 56, 110 and 113 stopped a node. Later commits have changed the course of those seeds.
