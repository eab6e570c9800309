package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.transport.Message;

/** Asks the controller's leader to commit a batch. The other voters ignore it. */
@TypeId(102)
public record CommandRequest(ControllerRecord.CommandBatch batch) implements Message {}
