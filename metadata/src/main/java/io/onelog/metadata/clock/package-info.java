/** Agreement on the time among the nodes' clocks. */
@NullMarked
package io.onelog.metadata.clock;

import org.jspecify.annotations.NullMarked;
