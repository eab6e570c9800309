package io.onelog.metadata.clock;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the {@link TimeSources} and keeps this process's {@link ClusterClock} on their majority's
 * time. Every node computes that for itself, so it needs no leader. Confined to the main loop.
 */
public final class ClockSynchronizer implements PeerListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockSynchronizer.class);

  private final EventLoop loop;
  private final ClusterClock clock;
  private final ClockConfig config;
  private final Messenger messenger;
  private final Set<Integer> configuredVoterIds;
  private final MetadataView metadata;
  private final TimelineRecorder recorder;
  private final @Nullable AgreedTimeFile file;
  private final ElapsedTimeTracker elapsedTracker;
  private final TimeEstimator estimator;
  private final int nodeId;
  private final long bootId;
  private final AgreedTimeFile.Contents saved;
  private final Map<Integer, ClockSample> samples = new TreeMap<>();
  private final Set<Integer> connectedNodeIds = new HashSet<>();

  /** The other nodes that the next poll includes, because they may know more of elapsed time. */
  private final Set<Integer> extraNodeIds = new LinkedHashSet<>();

  private TimeSources sources = new TimeSources(List.of(), false);
  private volatile ClockReport report = new ClockReport(ClockState.UNSYNCHRONIZED, 0, false, false);

  /**
   * Marks the loop's clock as unsynchronized and reads the saved time, which blocks.
   *
   * @param fileSystem null on a gateway-only node
   */
  public ClockSynchronizer(
      Environment environment,
      ClockConfig config,
      Messenger messenger,
      Set<Integer> configuredVoterIds,
      MetadataView metadata,
      CommandSubmitter controller,
      @Nullable FileSystem fileSystem) {
    this.loop = environment.loop();
    this.clock = loop.getClock();
    this.config = config;
    this.messenger = messenger;
    this.configuredVoterIds = configuredVoterIds;
    this.metadata = metadata;
    recorder = new TimelineRecorder(environment.getVersionGate(), metadata, controller);
    file = fileSystem == null ? null : new AgreedTimeFile(fileSystem);
    saved = file == null ? AgreedTimeFile.Contents.NONE : file.readTime();
    elapsedTracker = new ElapsedTimeTracker(clock, config, saved);
    estimator = new TimeEstimator(clock, config, elapsedTracker);
    nodeId = messenger.getLocalEndpoint().nodeId();
    bootId = loop.getRandom().nextLong();
    Gauge.builder("onelog.clock.skew.seconds", () -> report.skewMillis() / 1000.0)
        .register(environment.metrics());
    Gauge.builder("onelog.clock.agreed", () -> report.state() == ClockState.AGREED ? 1 : 0)
        .register(environment.metrics());
    updateClock();
  }

  /** Starts polling and answering polls. */
  public void start() {
    messenger.register(ClockRequest.class, this::onRequest);
    messenger.register(ClockResponse.class, this::onResponse);
    messenger.addListener(this);
    metadata.addListener(
        _ -> {
          if (!sources.equals(selectSources())) {
            pollSources();
          } else if (!elapsedTracker.hasEverAgreed()) {
            updateClock();
          }
        });
    loop.execute(this::pollSources);
    loop.schedulePeriodic(config.pollInterval(), this::pollSources);
  }

  public ClockReport getReport() {
    return report;
  }

  /** A booting node thereby has a source's time before it has any metadata from that source. */
  @Override
  public void onConnected(Endpoint peer) {
    connectedNodeIds.add(peer.nodeId());
    if (peer.isMain() && sources.nodeIds().contains(peer.nodeId())) {
      sendRequest(peer.nodeId());
    }
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    connectedNodeIds.remove(peer.nodeId());
  }

  private TimeSources selectSources() {
    return TimeSources.selectSources(configuredVoterIds, metadata.getMetadata());
  }

  private void pollSources() {
    sources = selectSources();
    List<Integer> storageIds = TimeSources.listStorageIds(metadata.getMetadata());
    Set<Integer> polledIds = new LinkedHashSet<>(sources.nodeIds());
    polledIds.addAll(extraNodeIds);
    extraNodeIds.clear();
    if (estimator.getState() == ClockState.HOLDOVER) {
      // A leader that reaches no source learns of a step from the followers that it commits with.
      storageIds.stream().filter(connectedNodeIds::contains).forEach(polledIds::add);
    }
    polledIds.forEach(this::sendRequest);
    updateClock();
  }

  private void sendRequest(int sourceId) {
    if (sourceId != nodeId) {
      messenger.send(Endpoint.ofNode(sourceId), createRequest());
    }
  }

  private ClockRequest createRequest() {
    return new ClockRequest(bootId, clock.getMonotonicMillis(), elapsedTracker.getGeneration());
  }

  private void onRequest(Endpoint peer, ClockRequest request) {
    messenger.send(peer, createResponse(request));
    if (sources.nodeIds().contains(nodeId)
        && (estimator.getState() != ClockState.AGREED
            || request.timelineGeneration() > elapsedTracker.getGeneration())) {
      extraNodeIds.add(peer.nodeId());
    }
  }

  private ClockResponse createResponse(ClockRequest request) {
    long hostMillis = clock.getHostMillis();
    long continuedMillis =
        saved.hostBootId().equals(clock.getHostBootId())
            ? saved.clusterMillis() + clock.getMonotonicMillis() - saved.monotonicMillis()
            : 0;
    return new ClockResponse(
        request,
        hostMillis,
        clock.getTimeMillis(),
        estimator.getState(),
        saved.clusterMillis(),
        continuedMillis != 0
            && Math.abs(hostMillis - continuedMillis) <= config.maxSkew().toMillis(),
        clock.hasSeenAgreement(),
        elapsedTracker.createReport(clock.getMonotonicMillis()));
  }

  private void onResponse(Endpoint peer, ClockResponse response) {
    long nowMillis = clock.getMonotonicMillis();
    if (response.request().bootId() == bootId && response.request().sentAtMillis() <= nowMillis) {
      ClockSample sample = new ClockSample(response, nowMillis);
      samples.put(peer.nodeId(), sample);
      if (isReference(peer.nodeId(), sample)) {
        updateClock();
      }
    }
  }

  private boolean isReference(int peerId, ClockSample sample) {
    return sources.nodeIds().contains(peerId) || sample.getState() == ClockState.AGREED;
  }

  private void updateClock() {
    // A restore has yet to import the timeline on which its records and sessions have their ages.
    if (metadata.getMetadata().getVersion() > ClusterMetadata.EMPTY.getVersion()
        && !metadata.getMetadata().getMembership().isRestoring()) {
      elapsedTracker.onRegistered(metadata.getMetadata().getMembership().timeline());
    }
    ClockSample own = new ClockSample(createResponse(createRequest()), clock.getMonotonicMillis());
    long oldestMillis = own.receivedAtMillis() - config.getSampleTimeoutMillis();
    samples.values().removeIf(sample -> sample.getSentAtMillis() < oldestMillis);
    List<ClockSample> references =
        samples.entrySet().stream()
            .filter(entry -> isReference(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getValue)
            .toList();
    List<ClockSample> votes = new ArrayList<>();
    sources.nodeIds().stream().filter(samples::containsKey).map(samples::get).forEach(votes::add);
    if (sources.nodeIds().contains(nodeId)) {
      votes.add(own);
    }
    estimator.updateClock(new ClockSamples(own, samples.values(), references, sources, votes));
    if (sources.nodeIds().contains(nodeId) && estimator.getState() == ClockState.AGREED) {
      recorder.saveIfChanged(own.getElapsed().timeline(), votes, sources);
    }
    if (file != null && estimator.getState() == ClockState.AGREED) {
      long monotonicMillis = clock.getMonotonicMillis();
      file.saveTime(
          new AgreedTimeFile.Contents(
              clock.getTimeMillis(),
              elapsedTracker.createReport(monotonicMillis),
              monotonicMillis,
              clock.getHostBootId()));
    }
    updateReport();
  }

  private void updateReport() {
    ClockReport previous = report;
    ClockState state = estimator.getState();
    long skewMillis = clock.getHostMillis() - clock.getTimeMillis();
    boolean isSkewed = Math.abs(skewMillis) > config.maxSkew().toMillis();
    report = new ClockReport(state, skewMillis, isSkewed, clock.isAmbiguous());
    if (isSkewed && !previous.isSkewed()) {
      LOGGER.warn("This host's clock differs from cluster time: skewMillis={}", skewMillis);
    }
    if (previous.state() == ClockState.AGREED && state != ClockState.AGREED) {
      LOGGER.warn("No majority of the nodes {} confirms cluster time", sources.nodeIds());
    } else if (previous.state() != ClockState.AGREED && state == ClockState.AGREED) {
      LOGGER.info("A majority of the nodes {} agrees on the time", sources.nodeIds());
    }
  }
}
