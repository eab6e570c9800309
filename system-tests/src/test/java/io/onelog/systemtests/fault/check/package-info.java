/**
 * Checks a history against the promises. It shares no code with the broker or its load generator.
 */
package io.onelog.systemtests.fault.check;
