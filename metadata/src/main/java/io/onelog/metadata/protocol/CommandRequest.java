package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.Command;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.transport.Message;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Asks the controller's leader of {@code term} to commit a batch. Every other voter ignores it.
 *
 * @param deadlinesNanos for each command, a time on that leader's monotonic clock before which the
 *     sender has not reported a timeout
 */
@TypeId(102)
public record CommandRequest(
    ControllerRecord.CommandBatch batch, long term, List<Long> deadlinesNanos) implements Message {
  /** Returns the batch without the commands that could undo a change made after their timeout. */
  public ControllerRecord.CommandBatch replaceExpiredCommands(long nowNanos) {
    List<Command> commands =
        IntStream.range(0, batch.commands().size())
            .mapToObj(
                index ->
                    nowNanos < deadlinesNanos.get(index)
                        ? batch.commands().get(index)
                        : new Command.Expired())
            .toList();
    return new ControllerRecord.CommandBatch(
        batch.nodeId(),
        batch.bootId(),
        batch.lane(),
        batch.sequence(),
        batch.metadataVersion(),
        commands);
  }
}
