/** Injects a seeded schedule of faults into a local cluster. */
package io.onelog.systemtests.fault.injection;
