package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.Command;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.transport.GatewayMessage;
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
    ControllerRecord.CommandBatch batch, long term, List<Long> deadlinesNanos)
    implements GatewayMessage {
  @Override
  public boolean isAllowedFromGateway(int senderId) {
    return batch.nodeId() == senderId
        && deadlinesNanos.size() == batch.commands().size()
        && batch.commands().stream().allMatch(command -> isAboutOwnGateway(command, senderId));
  }

  private static boolean isAboutOwnGateway(Command command, int senderId) {
    return switch (command) {
      case Command.Barrier _, Command.ReportDevicesReleased _, Command.ReportVersionPrepared _ ->
          true;
      case Command.RegisterNode register ->
          register.descriptor().id() == senderId && register.descriptor().isGatewayOnly();
      case Command.AcquireStopLease acquire -> acquire.nodeId() == senderId;
      case Command.ReleaseStopLease release -> release.nodeId() == senderId;
      default -> false;
    };
  }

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
