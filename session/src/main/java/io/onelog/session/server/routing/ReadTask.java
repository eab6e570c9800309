package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read of the {@link LogReader}.
 *
 * @param onScanFailure null unless the read belongs to a {@link SharedScan}
 * @param splitter null unless the read serves several sessions. It runs in place of the read if
 *     that needs the object store, which only some of them may need.
 * @param isLarge whether an earlier attempt has met a large message
 * @param isRemote whether the read may wait for the object store
 */
record ReadTask(
    ShardId source,
    Selection selection,
    BooleanSupplier isNeeded,
    Consumer<MessagePage> callback,
    @Nullable Runnable onScanFailure,
    @Nullable Runnable splitter,
    int attemptCount,
    boolean isLarge,
    boolean isRemote) {

  boolean isScan() {
    return onScanFailure != null;
  }

  ReadTask withAttempt(int newAttemptCount, boolean isNowLarge) {
    return new ReadTask(
        source,
        selection,
        isNeeded,
        callback,
        onScanFailure,
        splitter,
        newAttemptCount,
        isNowLarge,
        isRemote);
  }

  ReadTask asRemote() {
    return new ReadTask(
        source, selection, isNeeded, callback, onScanFailure, splitter, 0, false, true);
  }
}
