# Restoring a deleted stream

## Problem

The objects of a deleted stream stayed for a day, but nothing could use them.

## Options

| Option | Verdict |
|---|---|
| Keep the sealed shards for a day | Restores the last record, but a deletion would free no disk and no shard |
| Copy the records into a new stream | Terabytes of reads and writes, and other offsets |
| Delay the removal until a last backup is written | A deletion, and a successor's base offset, would wait for the store |
| **A new stream id that loads the last periodic backups** | Chosen. It loses up to two minutes, as the restore of a cluster does. |

The id must be new, because every session shard treats a deleted id as final. The topic id stays. It contains the original id, so the directory needs no record of its own, and old objects are read in place.
A head holds its stream's whole `StreamInfo`, so new settings need no code here, and the controller keeps nothing for clusters without a store.

## What the old state breaks

Each of these fails the focused scenario `stream-restore` in its first seven seeds when its rule is removed.

| State | Effect | Rule |
|---|---|---|
| A gateway's sequence numbers | Its channel to the new id counts from 0, so publishes pass for duplicates | Leaders reset the sequences until the first new record |
| A held QoS 2 packet id | An equal message is dropped | Likewise released |
| The records themselves | Sessions read a new stream from its start, and devices would get days of commands again | They start at the end of the gap |

A transaction that is open in the backup is aborted before the first write. A producer that keeps its epoch would otherwise add its next transaction to it.

## The race with the collector

A restore is refused a day after the stream's marker, and the collector waits one more interval. The restore deletes the marker first, so a second deletion gets a whole day.
An exact protocol would need the controller to keep every deleted stream.
