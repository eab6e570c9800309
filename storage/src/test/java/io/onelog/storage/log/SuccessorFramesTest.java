package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.storage.StorageConfig;
import io.onelog.storage.wal.WalClient;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The frames after an idle log's last change, which distinguish damage to it from a torn write. */
class SuccessorFramesTest {
  private static final StorageConfig CONFIG = StorageConfig.SMALL;

  @Test
  void shouldWriteTwoSuccessorsIfLoopRunsBeforeWriterThreadContinues() throws IOException {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.getHost("node").startProcess();
    StoreFiles files =
        StoreFiles.open(process.getFileSystem(), CONFIG.walBytes(), process.getRandom());
    SharedServices services =
        SharedServices.create(process.getEnvironment(), process.getFileSystem(), CONFIG, 1, files);
    SharedJournal shared = services.journal();
    StoreLoop loop = new StoreLoop(process, services.disk());
    shared.addJournal(new Journal(loop, shared, CONFIG, Long.MAX_VALUE, _ -> {}));
    shared.startLoops();
    // The direct executor stands for a loop on another thread that reacts without delay.
    WalClient client = shared.getWal().addClient(Runnable::run, shared::requireSuccessorFrames);

    client.append(Journal.ENTRY_RECORD, 0, ByteBuffer.allocate(1), 0, 1);
    shared.requestSync(loop, client.getEndPosition());
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(process.getEnvironment().metrics().timer("onelog.storage.commit").count())
        .isEqualTo(3);
  }
}
