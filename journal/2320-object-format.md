# The format of an object

**Problem.** Seven days of the fleet are 1.2e11 readings. In 12 TB of objects, each may take 99 bytes, index included. A reader must
be able to start anywhere with a small request, and must never serve a wrong byte.

**The data.** An earlier estimate of 52 bytes came from generated JSON. `fleet-json` has three phases of noisy measurements and an
audit checksum: about 390 bytes of payload, and 464 on disk. At the fleet's rate per shard, an entry held 7 records and 9 bytes of state per record.

**Options.** One range of 33.6 MB and 72,414 readings, with `zstd -bLEVEL -B SIZE` 1.5.4 on a loaded machine:

| Block | Level | Bytes per reading | Compression, MB/s |
|---|---|---|---|
| 64 KiB | 1 | 95.0 | 307 |
| 256 KiB | 1 | 92.1 | 383 |
| 256 KiB | 3 | 96.0 | 269 |
| 256 KiB | 5 | 89.9 | 86 |
| 256 KiB | 9 | 84.5 | 45 |
| 1 MiB | 1 | 91.3 | 409 |
| 1 MiB | 9 | 82.2 | 29 |

Decompression ran at about 1 GB/s in all cases. The default level 3 was a wrong guess: it is both larger and slower than level 1 here.
Level 9 saves 8% for 10 us per reading, a fifth of the broker's whole cost. Blocks of 1 MiB save 1%, and quadruple what a search reads.

**Choice.** Level 1 and 256 KiB. With the key index, the objects had 92.0 to 94.1 bytes per reading.

- Blocks hold whole entries, unchanged. Storing records by column, or sorted by key, would compress better, but a fetch would have to rebuild batches and their checksums.
- Each part has a CRC32C in the footer, over the compressed bytes. It is checked on arrival, so that a corrupt response never enters the cache, and a corrupt block fails only its own offsets.
- The index is in a skippable frame, so the stock `zstd` tool recovers the entries.
