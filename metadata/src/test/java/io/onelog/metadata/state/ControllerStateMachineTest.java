package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.DecodeException;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ControllerStateMachineTest extends StateMachineTestBase {
  private static final Command ALLOCATE = new Command.AllocateProducerIds(10);

  @Test
  void shouldAnswerRepeatedBatchWithOriginalResultAlsoAfterSnapshot() {
    CommandBatch batch = createBatch(0, ALLOCATE);
    List<CommandResult> original = applyRecord(batch);
    assertThat(executeCommand(1, ALLOCATE).value()).isEqualTo(10);

    ControllerStateMachine restored = new ControllerStateMachine();
    restored.restoreSnapshot(stateMachine.captureSnapshot().get());
    List<CommandResult> results = new ArrayList<>();
    restored.apply(
        restored.getVersion() + 1,
        new ControllerEntry(0, List.of(batch, createBatch(2, ALLOCATE))),
        (_, batchResults) -> results.addAll(batchResults));
    assertThat(results).containsExactly(original.getFirst(), CommandResult.createSuccess(20));
  }

  @Test
  void shouldIgnoreBatchThatArrivesAfterItsSuccessor() {
    CommandBatch first = createBatch(0, ALLOCATE);
    applyRecord(first);
    executeCommand(0, ALLOCATE);
    assertThat(applyRecord(first)).isEmpty();
    assertThat(executeCommand(0, ALLOCATE).value()).isEqualTo(20);
  }

  @Test
  void shouldRefuseDelayedCommandsAndRegistrationOfEarlierProcess() {
    CommandBatch oldRegistration = registerNode(1, 1);
    CommandBatch oldCommand = createBatch(1, ALLOCATE);
    registerNode(1, 1);
    assertThat(applyRecord(oldRegistration))
        .extracting(CommandResult::status)
        .containsExactly(Status.CONFLICT);
    assertThat(applyRecord(oldCommand))
        .extracting(CommandResult::status)
        .containsExactly(Status.CONFLICT);
    assertThat(stateMachine.getMetadata().getIncarnation(1)).isEqualTo(3);
  }

  @Test
  void shouldIgnoreDeathOfEarlierIncarnation() {
    registerNode(1, 1);
    applyRecord(new ControllerRecord.SetLiveness(1, 1, false));
    assertThat(stateMachine.getMetadata().isAlive(1)).isTrue();
  }

  @Test
  void shouldCaptureStateAtTimeOfCallAndNeverMoveBack() {
    byte[] expected = stateMachine.captureSnapshot().get();
    Supplier<byte[]> capture = stateMachine.captureSnapshot();
    registerNode(0, 2);
    assertThat(capture.get()).isEqualTo(expected);
    stateMachine.restoreSnapshot(expected);
    assertThat(stateMachine.getMetadata().getIncarnation(0)).isEqualTo(2);
  }

  @Test
  void shouldRefuseUnknownFormatVersion() {
    byte[] snapshot = stateMachine.captureSnapshot().get();
    snapshot[0]++;
    assertThatThrownBy(() -> stateMachine.restoreSnapshot(snapshot))
        .isInstanceOf(DecodeException.class);
  }
}
