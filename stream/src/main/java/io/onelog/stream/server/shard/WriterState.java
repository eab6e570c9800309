package io.onelog.stream.server.shard;

import io.onelog.stream.protocol.SequenceList;

/**
 * What a shard knows of the latest epoch of a gateway or session shard that writes to it.
 *
 * @param endSequence the sequence of the next new operation
 * @param fenced the fenced operations whose outcome the writer has not confirmed, so that a resend
 *     gets the original outcome even after the session has been closed
 * @param refused likewise, the retained publishes above the quota, and the probes of held packet
 *     ids
 */
record WriterState(long epoch, long endSequence, SequenceList fenced, SequenceList refused) {}
