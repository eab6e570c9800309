package io.onelog.tiering;

import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.service.MetadataService;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.replication.node.ReplicationService;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.storage.LogStore;
import io.onelog.stream.record.Decompressor;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.access.StoreMonitor;
import io.onelog.tiering.backup.ControllerBackupWriter;
import io.onelog.tiering.collection.DeletedStreamCollector;
import io.onelog.tiering.cut.CutCoordinator;
import io.onelog.tiering.format.ObjectWriter;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.read.RemoteReader;
import io.onelog.tiering.restore.LogLoader;
import io.onelog.tiering.restore.StreamRestorer;
import io.onelog.transport.Messenger;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tiering and backups of one storage node or voter. It is assembled on the main loop. */
public final class TieringService {
  private final TieringServiceConfig config;
  private final ObjectStore store;
  private final FileSystem fileSystem;
  private final StoreMonitor monitor;
  private final StreamRestorer streamRestorer;
  private final boolean isReadOnly;
  private @Nullable ControllerBackupWriter controllerBackups;
  private @Nullable CutCoordinator cuts;
  private final List<ShardTiering> loops = new CopyOnWriteArrayList<>();

  /**
   * Starts the checks of the store, and the collection of deleted streams.
   *
   * @param isReadOnly whether the node neither writes to the store nor deletes from it
   */
  public TieringService(
      Environment environment,
      TieringServiceConfig config,
      ObjectStore store,
      Messenger messenger,
      MetadataService metadataService,
      FileSystem fileSystem,
      boolean isReadOnly) {
    this.config = config;
    this.store = store;
    this.fileSystem = fileSystem;
    this.isReadOnly = isReadOnly;
    MetadataClient metadata = metadataService.getClient();
    Supplier<@Nullable ControllerStateMachine> controllerStates = metadataService::findCurrentState;
    int nodeId = metadata.getNodeId();
    monitor = new StoreMonitor(environment, store, metadata, fileSystem, nodeId);
    StoreClient client =
        new StoreClient(environment, store, monitor, fileSystem.createExecutor("tiering"));
    streamRestorer =
        new StreamRestorer(
            environment.loop(), client, metadata, config.deletedStreamRetention(), isReadOnly);
    if (!isReadOnly) {
      monitor.start(config.checkInterval());
      // A restore that begins just in time ends long before the collection.
      DeletedStreamCollector collector =
          new DeletedStreamCollector(
              environment.loop(),
              client,
              metadata,
              nodeId,
              config.deletedStreamRetention().plus(config.collectionInterval()));
      environment.loop().schedulePeriodic(config.collectionInterval(), collector::startCollection);
      environment.loop().schedulePeriodic(config.checkInterval(), collector::startFirstCollection);
      ControllerBackupWriter backups =
          new ControllerBackupWriter(
              environment.loop(), client, metadata, config.getBackupInterval(), controllerStates);
      controllerBackups = backups;
      environment.loop().schedulePeriodic(config.checkInterval(), backups::startBackupIfDue);
      cuts =
          new CutCoordinator(
              environment,
              config.getBackupInterval(),
              config.checkInterval(),
              client,
              messenger,
              metadata,
              () -> backups.isHistoryLatest() ? controllerStates.get() : null,
              metadataService::isControllerLeader);
      environment.loop().schedulePeriodic(config.checkInterval(), cuts::startCutIfDue);
    }
  }

  /** Adds the replicas of the shard loop of {@code environment}, before that loop runs. */
  public void addLoop(
      Environment environment,
      ReplicationService replication,
      LogStore logStore,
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
            fileSystem.createExecutor("tiering-read-" + loopNumber));
    StoreClient client =
        new StoreClient(
            environment, store, monitor, fileSystem.createExecutor("tiering-upload-" + loopNumber));
    replication.setRemoteStore(
        new RemoteStore(
            reader,
            new LogLoader(environment.loop(), client, view, logStore::sync),
            monitor::mayUpload,
            monitor::isReadable,
            config.getBackupInterval(),
            config.deletedStreamRetention().plus(config.collectionInterval().multipliedBy(2)),
            isReadOnly));
    loops.add(
        new ShardTiering(
            environment,
            config,
            client,
            finder,
            view,
            replication.getMessenger(),
            isReadOnly ? List::of : replication::listUploadableLogs,
            () -> new ObjectWriter(decompressors.get(), config.blockBytes())));
  }

  public StreamRestorer getStreamRestorer() {
    return streamRestorer;
  }

  /** Thread-safe. */
  public TieringReport getReport() {
    String problem = monitor.getProblem();
    if (problem == null && controllerBackups != null) {
      problem = controllerBackups.getProblem();
    }
    if (problem == null && cuts != null) {
      problem = cuts.getProblem();
    }
    return loops.stream()
        .map(ShardTiering::getReport)
        .reduce(new TieringReport(problem, 0, 0, List.of(), 0), TieringReport::merge);
  }
}
