/** The write path: producer ids and Produce. Everything runs on the node's main loop. */
@NullMarked
package io.onelog.kafka.produce;

import org.jspecify.annotations.NullMarked;
