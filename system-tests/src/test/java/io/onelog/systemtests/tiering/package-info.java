/** History in an object store. */
package io.onelog.systemtests.tiering;
