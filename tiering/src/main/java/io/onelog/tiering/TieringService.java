package io.onelog.tiering;

import io.onelog.core.Environment;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.replication.node.ReplicationService;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.stream.record.Decompressor;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.access.StoreMonitor;
import io.onelog.tiering.backup.ControllerBackupWriter;
import io.onelog.tiering.collection.DeletedStreamCollector;
import io.onelog.tiering.format.ObjectWriter;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.read.RemoteReader;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tiering and backups of one storage node or voter. It is assembled on the main loop. */
public final class TieringService {
  private final TieringServiceConfig config;
  private final ObjectStore store;
  private final Function<String, IoExecutor> executors;
  private final StoreMonitor monitor;
  private final boolean isReadOnly;
  private @Nullable ControllerBackupWriter controllerBackups;
  private final List<ShardTiering> loops = new CopyOnWriteArrayList<>();

  /**
   * Starts the checks of the store, and the collection of deleted streams.
   *
   * @param controllerStates supplies the state of this node's voter while that is current
   * @param executors creates a thread of the given name
   * @param isReadOnly whether the node neither writes to the store nor deletes from it
   */
  public TieringService(
      Environment environment,
      TieringServiceConfig config,
      ObjectStore store,
      MetadataView view,
      int nodeId,
      Supplier<@Nullable ControllerStateMachine> controllerStates,
      Function<String, IoExecutor> executors,
      boolean isReadOnly) {
    this.config = config;
    this.store = store;
    this.executors = executors;
    this.isReadOnly = isReadOnly;
    monitor = new StoreMonitor(environment, store, view, nodeId);
    if (!isReadOnly) {
      monitor.start(config.checkInterval());
      StoreClient client = new StoreClient(environment, store, monitor, executors.apply("tiering"));
      DeletedStreamCollector collector =
          new DeletedStreamCollector(
              environment.loop(), client, view, nodeId, config.deletedStreamRetention());
      environment.loop().schedulePeriodic(config.collectionInterval(), collector::startCollection);
      controllerBackups =
          new ControllerBackupWriter(
              environment.loop(), client, nodeId, config.getBackupInterval(), controllerStates);
      environment
          .loop()
          .schedulePeriodic(config.checkInterval(), controllerBackups::startBackupIfDue);
    }
  }

  /** Adds the replicas of the shard loop of {@code environment}, before that loop runs. */
  public void addLoop(
      Environment environment,
      ReplicationService replication,
      Supplier<Decompressor> decompressors) {
    int loopNumber = loops.size() + 1;
    MetadataView view = replication.getReadableView();
    RangeFinder finder = new RangeFinder(environment.loop(), store);
    RemoteReader reader =
        new RemoteReader(
            environment,
            config.reads(),
            store,
            finder,
            shardId -> ShardDirectory.find(view.getMetadata(), shardId),
            executors.apply("tiering-read-" + loopNumber));
    replication.setRemoteStore(new RemoteStore(reader, monitor::mayUpload));
    loops.add(
        new ShardTiering(
            environment,
            config,
            new StoreClient(
                environment, store, monitor, executors.apply("tiering-upload-" + loopNumber)),
            finder,
            view,
            isReadOnly ? List::of : replication::listUploadableLogs,
            () -> new ObjectWriter(decompressors.get(), config.blockBytes())));
  }

  /** Thread-safe. */
  public TieringReport getReport() {
    String problem = monitor.getProblem();
    if (problem == null && controllerBackups != null) {
      problem = controllerBackups.getProblem();
    }
    return loops.stream()
        .map(ShardTiering::getReport)
        .reduce(new TieringReport(problem, 0, 0, List.of()), TieringReport::merge);
  }
}
