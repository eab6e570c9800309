/** The injected network: ordered byte streams, each owned by one event loop. */
@NullMarked
package io.onelog.core.net;

import org.jspecify.annotations.NullMarked;
