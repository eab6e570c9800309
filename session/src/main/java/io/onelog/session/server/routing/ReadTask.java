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
 * @param isLarge whether an earlier attempt has met a large message
 */
record ReadTask(
    ShardId source,
    Selection selection,
    BooleanSupplier isNeeded,
    Consumer<MessagePage> callback,
    @Nullable Runnable onScanFailure,
    int attemptCount,
    boolean isLarge) {

  boolean isScan() {
    return onScanFailure != null;
  }

  ReadTask withAttempt(int newAttemptCount, boolean isNowLarge) {
    return new ReadTask(
        source, selection, isNeeded, callback, onScanFailure, newAttemptCount, isNowLarge);
  }
}
