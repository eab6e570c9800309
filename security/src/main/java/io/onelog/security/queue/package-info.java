/** The fair queue that the checks of users' passwords and of devices' tokens share. */
@NullMarked
package io.onelog.security.queue;

import org.jspecify.annotations.NullMarked;
