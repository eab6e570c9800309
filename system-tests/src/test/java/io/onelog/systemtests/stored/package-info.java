/** Opens the data directories that released versions wrote. */
package io.onelog.systemtests.stored;
