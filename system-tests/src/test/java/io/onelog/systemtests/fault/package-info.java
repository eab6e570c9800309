/**
 * Fault tests of real processes: stock clients under load record a history while faults are
 * injected, and the history is then checked against each promise of {@code
 * docs/concepts/guarantees.md}.
 */
package io.onelog.systemtests.fault;
