/**
 * The injected disk. File operations block, so they run at start-up or on an {@link
 * io.onelog.core.disk.IoExecutor}, never on an event loop.
 */
@NullMarked
package io.onelog.core.disk;

import org.jspecify.annotations.NullMarked;
