package io.onelog.metadata.service;

import io.onelog.core.Environment;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.state.VersionedCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's latest metadata image on its disk. If the next boot cannot register, that image
 * tells it which streams its logs belong to and who may log in.
 */
final class SavedImage {
  private static final Logger LOG = LoggerFactory.getLogger(SavedImage.class);
  private static final String PATH = "metadata-image";

  /** Written after {@link #PATH}, so it is never the newer one. */
  private static final String COPY_PATH = PATH + "-copy";

  /** That of release dc5d4cc. */
  private static final int OLDEST_FORMAT_VERSION = 4;

  private static final VersionedCodec<Contents> CODEC =
      new VersionedCodec<>(Contents.class, OLDEST_FORMAT_VERSION, 6);

  /**
   * The file's payload.
   *
   * @param diskId the disk with which the node had registered
   * @param image relative to the empty image
   */
  record Contents(long diskId, MetadataDelta image) {}

  private record StoredFile(Contents contents, boolean hasOldestFormat) {}

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final MetadataConfig config;
  private final NodeDescriptor node;
  private final MetadataClient client;
  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private final LongSupplier unrefutedDiskId;
  private final Supplier<IoExecutor.Task<Optional<ClusterMetadata>>> replayFactory;
  private final CoalescingTimer saveTimer;
  private final MutableMetadataView view = new MutableMetadataView();
  private long savedAccessVersion;
  private boolean isSaving;
  private boolean hasLoggedFailure;

  /**
   * {@code unrefutedDiskId} gives 0 while the disk is known to be old or damaged. {@code
   * replayFactory} gives the task that stands in for a missing file, which release 0.1.0 did not
   * write.
   */
  SavedImage(
      Environment environment,
      MetadataConfig config,
      NodeDescriptor node,
      MetadataClient client,
      FileSystem fileSystem,
      LongSupplier unrefutedDiskId,
      Supplier<IoExecutor.Task<Optional<ClusterMetadata>>> replayFactory) {
    this.replayFactory = replayFactory;
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.node = node;
    this.client = client;
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("metadata-image");
    this.unrefutedDiskId = unrefutedDiskId;
    this.saveTimer = new CoalescingTimer(loop, config.heartbeatInterval(), this::saveImage);
  }

  MetadataView getView() {
    return view;
  }

  /** Returns the version of the users and rules that this boot has made durable, or 0. */
  long getSavedAccessVersion() {
    return savedAccessVersion;
  }

  /** Returns the saved image however old it is, or an empty one. Blocks. */
  ClusterMetadata readImage() {
    for (String path : List.of(PATH, COPY_PATH)) {
      try {
        return buildMetadata(readFile(path, new VersionGate()).contents());
      } catch (IOException failure) {
        LOG.debug("Cannot read {}: {}", path, failure.toString());
      }
    }
    return ClusterMetadata.EMPTY;
  }

  /** An ordinary boot registers before the image is loaded, and so replays its logs only once. */
  void start() {
    client.addListener(_ -> saveTimer.request());
    loop.schedule(config.failureTimeout().multipliedBy(2), this::loadImage);
  }

  private void loadImage() {
    if (client.getIncarnation() == 0) {
      IoExecutor.Task<Optional<ClusterMetadata>> replay = replayFactory.get();
      long diskId = unrefutedDiskId.getAsLong();
      executor.submit(
          () ->
              fileSystem.exists(PATH) || fileSystem.exists(COPY_PATH)
                  ? selectContents(readEitherCopy(), replay)
                  : replay.run().map(image -> createContents(diskId, image)),
          contents -> contents.ifPresent(this::publishImage),
          failure -> LOG.warn("Cannot load the saved metadata: {}", failure.toString()));
    }
  }

  /**
   * Release dc5d4cc stopped updating the file when a node gave up the storage role, so such a file
   * can be arbitrarily old. It counts only if the node's consensus log is older still, and so never
   * on a node without one.
   */
  private Optional<Contents> selectContents(
      StoredFile file, IoExecutor.Task<Optional<ClusterMetadata>> replay) throws IOException {
    if (!file.hasOldestFormat()) {
      return compareWithLog(file.contents(), replay);
    }
    Optional<ClusterMetadata> image = replay.run();
    return image.isEmpty() ? Optional.empty() : compareWithLog(file.contents(), () -> image);
  }

  private Optional<Contents> compareWithLog(
      Contents saved, IoExecutor.Task<Optional<ClusterMetadata>> replay) throws IOException {
    if (!hasSavedStorageRole(saved)) {
      return Optional.of(saved);
    }
    if (node.hasRole(NodeRole.STORAGE)) {
      return Optional.of(selectStorageContents(saved, replay));
    }
    return replay
        .run()
        .map(
            image ->
                image.getVersion() > saved.image().version()
                    ? createContents(saved.diskId(), image)
                    : saved);
  }

  /**
   * A storage node may have regained its role in this boot. It must serve its logs even without a
   * usable consensus log, so it keeps {@code saved} unless {@code replay} has newer users or rules.
   */
  private static Contents selectStorageContents(
      Contents saved, IoExecutor.Task<Optional<ClusterMetadata>> replay) {
    long accessVersion = buildMetadata(saved).getAccessControl().version();
    try {
      return replay
          .run()
          .filter(image -> image.getVersion() > saved.image().version())
          .filter(image -> image.getAccessControl().version() > accessVersion)
          .map(image -> createContents(saved.diskId(), image))
          .orElse(saved);
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Cannot replay the consensus log, so {} is used: {}", PATH, failure.toString());
      return saved;
    }
  }

  private static ClusterMetadata buildMetadata(Contents contents) {
    return contents.image().applyTo(ClusterMetadata.EMPTY, ShardInfo.NO_NODE);
  }

  private boolean hasSavedStorageRole(Contents saved) {
    NodeInfo savedNode = buildMetadata(saved).getNode(node.id());
    return savedNode != null && savedNode.hasRole(NodeRole.STORAGE);
  }

  private static Contents createContents(long diskId, ClusterMetadata image) {
    return new Contents(diskId, MetadataDelta.between(ClusterMetadata.EMPTY, image));
  }

  private StoredFile readEitherCopy() throws IOException {
    try {
      return readFile(PATH, versionGate);
    } catch (IOException failure) {
      LOG.warn("Cannot read {}, so {} is used: {}", PATH, COPY_PATH, failure.toString());
      return readFile(COPY_PATH, versionGate);
    }
  }

  private StoredFile readFile(String path, VersionGate gate) throws IOException {
    try {
      return Optional.ofNullable(fileSystem.readFile(path))
          .map(ChecksumFrame::unwrap)
          .map(
              payload ->
                  new StoredFile(CODEC.decode(payload, gate), payload[0] == OLDEST_FORMAT_VERSION))
          .orElseThrow(() -> new IOException(path + " is missing or damaged"));
    } catch (DecodeException failure) {
      throw new IOException(failure);
    }
  }

  private void publishImage(Contents contents) {
    if (isUsable(contents)) {
      LOG.info(
          "This node has not registered, and falls back on the saved metadata of version={}",
          contents.image().version());
      view.publish(buildMetadata(contents));
      withdrawWhenUnusable(contents);
    }
  }

  private void withdrawWhenUnusable(Contents contents) {
    if (isUsable(contents)) {
      loop.schedule(config.heartbeatInterval().dividedBy(4), () -> withdrawWhenUnusable(contents));
    } else {
      view.publish(ClusterMetadata.EMPTY);
    }
  }

  private boolean isUsable(Contents contents) {
    return client.getIncarnation() == 0
        && contents.diskId() != 0
        && contents.diskId() == unrefutedDiskId.getAsLong();
  }

  private void saveImage() {
    if (isSaving) {
      saveTimer.request();
      return;
    }
    isSaving = true;
    ClusterMetadata image = client.getMetadata();
    long diskId = unrefutedDiskId.getAsLong();
    executor.submit(
        () -> {
          ByteBuffer frame =
              ChecksumFrame.wrap(
                  CODEC.encode(createContents(diskId, image), versionGate.getActiveVersion()));
          fileSystem.replaceFile(PATH, frame.duplicate());
          fileSystem.replaceFile(COPY_PATH, frame);
          return true;
        },
        _ -> {
          savedAccessVersion = image.getAccessControl().version();
          isSaving = false;
          hasLoggedFailure = false;
        },
        this::onSaveFailed);
  }

  private void onSaveFailed(IOException failure) {
    isSaving = false;
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn("Cannot write {}, and will retry: {}", PATH, failure.toString());
    }
    saveTimer.request();
  }
}
