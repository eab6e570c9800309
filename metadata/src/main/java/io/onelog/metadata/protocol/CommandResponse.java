package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.state.CommandLane;
import io.onelog.transport.Message;
import java.util.List;

/**
 * The results of a committed batch, sent after the {@link MetadataUpdate} that includes it.
 *
 * @param version the version of that update
 */
@TypeId(103)
public record CommandResponse(
    long bootId, CommandLane lane, long sequence, long version, List<CommandResult> results)
    implements Message {}
