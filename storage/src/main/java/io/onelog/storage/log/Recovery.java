package io.onelog.storage.log;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.log.LogChange.SetStoreDamage;
import io.onelog.storage.wal.WalBuffer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Applies a manifest and the recovered records, each to the state of the loop that now owns its
 * shard.
 */
final class Recovery implements WalBuffer.RecordHandler {
  private final List<StoreState> states;
  private final ToIntFunction<ShardId> getLoopIndex;
  private final Entry entry = new Entry();

  Recovery(List<StoreState> states, ToIntFunction<ShardId> getLoopIndex) {
    this.states = states;
    this.getLoopIndex = getLoopIndex;
  }

  void restoreManifest(Manifest manifest) {
    setStoreDamaged(manifest.damaged());
    manifest.logs().forEach(image -> getState(image.shardId()).restoreImage(image));
  }

  void setStoreDamaged(boolean damaged) {
    states.forEach(state -> state.apply(Journal.WHOLE_STORE, new SetStoreDamage(damaged)));
  }

  @Override
  public void onRecord(long position, byte kind, long key, ByteBuffer payload) {
    ShardId shardId = ShardId.fromLong(key);
    if (kind == Journal.ENTRY_RECORD) {
      getState(shardId).getLog(shardId).append(entry.wrap(payload, 0), position);
      return;
    }
    LogChange change = Journal.CODEC.decode(payload);
    if (change instanceof SetStoreDamage(boolean damaged)) {
      setStoreDamaged(damaged);
    } else {
      getState(shardId).apply(shardId, change);
    }
  }

  private StoreState getState(ShardId shardId) {
    return states.get(getLoopIndex.applyAsInt(shardId));
  }
}
