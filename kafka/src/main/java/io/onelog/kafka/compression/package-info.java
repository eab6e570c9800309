/** The codecs of record batches. */
@NullMarked
package io.onelog.kafka.compression;

import org.jspecify.annotations.NullMarked;
