package io.onelog.stream.server.relay;

import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;
import static io.onelog.stream.server.relay.RelayedGateway.NOT_HOLDING;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.round.DeadlineTimer;
import io.onelog.replication.round.RoundClock;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.PhaseProbe;
import io.onelog.stream.protocol.RelayConfig;
import io.onelog.stream.protocol.RelayProbe;
import io.onelog.stream.protocol.RelayRequest;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Merges the shard batches of many gateways into one frame per leading endpoint, and answers each
 * of a gateway's requests with about one frame. It keeps nothing that a promise depends on: to a
 * gateway, its failure is a broken connection. See journal/2820-write-relay.md.
 *
 * <p>Batches leave shortly before the commit round for which their leaders would have deferred them
 * anyway.
 */
@Since(V4)
public final class WriteRelay {
  private static final int FRAME_BYTES = 64 << 10;

  private static final int FORWARDS_PER_PROBE = 4;

  /** How long a request that is nearly answered waits for its slowest shards. */
  private static final long STRAGGLER_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  /** The results of a gateway that has sent nothing for this long are dropped. It resends. */
  private static final Duration GATEWAY_RETENTION = Duration.ofSeconds(60);

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final RelayConfig config;
  private final Messenger messenger;
  private final ForwardSchedule schedule;
  private final WriteFrameBatcher requests;
  private final DeadlineTimer forwardTimer;
  private final DeadlineTimer holdTimer;
  private final Counter forwardedBatches;
  private final Long2ObjectHashMap<RelayedGateway> gatewaysByWriterId = new Long2ObjectHashMap<>();
  private final List<RelayedGateway> dueGateways = new ArrayList<>();
  private final Runnable responseSender = this::sendDueResponses;
  private final ShardBatch batch = new ShardBatch();
  private final ShardBatchResult result = new ShardBatchResult();

  /** The least delay of the batches in {@link #requests}. */
  private long maxDelayNanos = Long.MAX_VALUE;

  private long forwardDueNanos = DeadlineTimer.NEVER;
  private int forwardCount;

  /** The remote leader of the latest batch, so that probes sample the leaders by their traffic. */
  private int probedLeaderId = ShardBatch.NO_LEADER;

  /** {@code messenger} is that of {@link Endpoint#ofRelay}. */
  public WriteRelay(
      Environment environment, RelayConfig config, Messenger messenger, RoundClock roundClock) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.messenger = messenger;
    schedule = new ForwardSchedule(roundClock, config.forwardAdvance());
    requests =
        new WriteFrameBatcher(
            messenger, items -> new WriteRequest(items, maxDelayNanos), FRAME_BYTES);
    forwardTimer = new DeadlineTimer(loop, this::forwardBatches);
    holdTimer = new DeadlineTimer(loop, this::releaseHeldResults);
    forwardedBatches = environment.metrics().counter("onelog.stream.relayed.batches");
  }

  public void start() {
    messenger.register(RelayRequest.class, this::onRequest);
    messenger.register(RelayProbe.class, this::onProbe);
    messenger.register(PhaseProbe.class, this::onPhaseProbe);
    messenger.register(
        PhaseProbe.Reply.class,
        (sender, reply) -> schedule.recordReply(sender.nodeId(), reply, loop.getMonotonicNanos()));
    messenger.register(WriteResponse.class, (_, response) -> onResponse(response));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            reportLoss(peer);
          }
        });
    loop.schedulePeriodic(GATEWAY_RETENTION, this::removeIdleGateways);
  }

  private void onProbe(Endpoint sender, RelayProbe probe) {
    if (versionGate.isActive(V4)) {
      messenger.send(sender, probe);
    }
  }

  @Since(V5)
  private void onPhaseProbe(Endpoint sender, PhaseProbe probe) {
    if (versionGate.isActive(V5)) {
      messenger.send(
          sender, schedule.answerProbe(probe, sender.isRelay(), loop.getMonotonicNanos()));
    }
  }

  private void onRequest(Endpoint sender, RelayRequest request) {
    if (!versionGate.isActive(V4)) {
      // A node with an empty disk has yet to learn the version. The gateway takes another relay.
      return;
    }
    long writerId = ChannelHeader.getEndpointWriterId(sender);
    RelayedGateway gateway = gatewaysByWriterId.get(writerId);
    if (gateway == null) {
      gateway = new RelayedGateway(sender);
      gatewaysByWriterId.put(writerId, gateway);
    }
    long toleratedNanos = request.maxDelayNanos() / RelayRequest.STAGE_COUNT;
    maxDelayNanos = Math.min(maxDelayNanos, toleratedNanos);
    long shardMask = 0;
    int batchCount = 0;
    batch.wrap(request.addressedBatches());
    for (int leaderId = batch.readNextAddressed();
        leaderId != ShardBatch.NO_LEADER;
        leaderId = batch.readNextAddressed()) {
      if (batch.getWriterId() == writerId && isReachable(leaderId)) {
        ShardId shard = new ShardId(batch.getStreamId(), batch.getShardIndex());
        requests
            .getFrame(messenger.getShardEndpoint(leaderId, shard))
            .startItem()
            .writeRaw(request.addressedBatches(), batch.getStartPosition(), batch.getSizeBytes());
        shardMask |= RelayedGateway.computeShardBit(batch);
        batchCount++;
        if (leaderId != messenger.getLocalEndpoint().nodeId()) {
          probedLeaderId = leaderId;
        }
      } else {
        gateway.addFailedLeader(leaderId);
        requestResponse(gateway);
      }
    }
    batch.releaseInput();
    forwardedBatches.increment(batchCount);
    long nowNanos = loop.getCycleNanos();
    gateway.addRequest(
        shardMask, request.maxDelayNanos() >= config.maxResultDelay().toNanos(), nowNanos);
    forwardDueNanos = Math.min(forwardDueNanos, schedule.findForwardTime(nowNanos, toleratedNanos));
    forwardTimer.scheduleBy(forwardDueNanos);
  }

  private boolean isReachable(int nodeId) {
    return nodeId == messenger.getLocalEndpoint().nodeId()
        || (messenger.isConnected(nodeId) && !messenger.isSilent(nodeId));
  }

  private void forwardBatches() {
    forwardTimer.reset();
    requests.sendAll();
    probeLeaderIfDue();
    maxDelayNanos = Long.MAX_VALUE;
    forwardDueNanos = DeadlineTimer.NEVER;
  }

  @Since(V5)
  private void probeLeaderIfDue() {
    forwardCount = (forwardCount + 1) % FORWARDS_PER_PROBE;
    if (forwardCount == 0 && probedLeaderId != ShardBatch.NO_LEADER && versionGate.isActive(V5)) {
      messenger.send(
          Endpoint.ofRelay(probedLeaderId),
          new PhaseProbe(forwardDueNanos, loop.getMonotonicNanos()));
    }
    probedLeaderId = ShardBatch.NO_LEADER;
  }

  private void onResponse(WriteResponse response) {
    ByteBuffer bytes = response.results();
    WireReader input = new WireReader(bytes);
    while (input.hasRemaining()) {
      int start = bytes.position();
      result.read(input);
      RelayedGateway gateway = gatewaysByWriterId.get(result.getWriterId());
      if (gateway == null) {
        continue;
      }
      long shardBit = RelayedGateway.computeShardBit(result);
      if (gateway.addResult(shardBit, bytes, start, bytes.position() - start, loop.getCycleNanos())
          && result.isCommitted()) {
        gateway.startHolding(loop.getCycleNanos());
        scheduleRelease(gateway);
      } else {
        requestResponse(gateway);
      }
    }
  }

  private void scheduleRelease(RelayedGateway gateway) {
    holdTimer.scheduleBy(gateway.getHoldStartNanos() + config.maxResultDelay().toNanos());
    if (gateway.getNearlyAnsweredNanos() != NOT_HOLDING) {
      holdTimer.scheduleBy(gateway.getNearlyAnsweredNanos() + STRAGGLER_DELAY_NANOS);
    }
  }

  /** Also releases the results whose limit is near, so that the timer runs rarely. */
  private void releaseHeldResults() {
    holdTimer.reset();
    long delayNanos = config.maxResultDelay().toNanos();
    long nowNanos = loop.getMonotonicNanos();
    long latestStartNanos = nowNanos - delayNanos + delayNanos / 4;
    for (RelayedGateway gateway : gatewaysByWriterId.values()) {
      long startNanos = gateway.getHoldStartNanos();
      if (startNanos <= latestStartNanos) {
        gateway.abandonOldestRequest();
        requestResponse(gateway);
      } else if (gateway.getNearlyAnsweredNanos() <= nowNanos - STRAGGLER_DELAY_NANOS / 2) {
        requestResponse(gateway);
      } else if (startNanos != NOT_HOLDING) {
        scheduleRelease(gateway);
      }
    }
  }

  /** A loss is reported once for each known endpoint of the node. Only leaders' matter here. */
  private void reportLoss(Endpoint peer) {
    if (messenger.listShardEndpoints(peer.nodeId()).contains(peer)) {
      for (RelayedGateway gateway : gatewaysByWriterId.values()) {
        gateway.addFailedLeader(peer.nodeId());
        requestResponse(gateway);
      }
    }
  }

  private void requestResponse(RelayedGateway gateway) {
    if (gateway.markResponseDue()) {
      if (dueGateways.isEmpty()) {
        loop.execute(responseSender);
      }
      dueGateways.add(gateway);
    }
  }

  private void sendDueResponses() {
    for (int index = 0; index < dueGateways.size(); index++) {
      dueGateways.get(index).sendResponse(messenger);
    }
    dueGateways.clear();
  }

  private void removeIdleGateways() {
    long earliestNanos = loop.getMonotonicNanos() - GATEWAY_RETENTION.toNanos();
    gatewaysByWriterId.values().removeIf(gateway -> gateway.getLastRequestNanos() < earliestNanos);
  }
}
