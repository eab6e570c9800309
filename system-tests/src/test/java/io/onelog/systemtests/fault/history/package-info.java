/** What the clients sent and received, and which faults were active, in one order. */
package io.onelog.systemtests.fault.history;
