/**
 * Serves the clients of site ports on the nodes of their own site, which forward requests to the
 * leaders and coordinators. Produce is forwarded batch by batch, in {@code produce}.
 */
@NullMarked
package io.onelog.kafka.site;

import org.jspecify.annotations.NullMarked;
