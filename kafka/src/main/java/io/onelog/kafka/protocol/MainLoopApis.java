package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataClient;
import io.onelog.security.Authorizer;
import org.apache.kafka.common.protocol.ApiMessage;

/** The APIs that are served on the main loop, as the I/O loops see them. */
public final class MainLoopApis {
  private final EventLoop mainLoop;
  private final ApiRegistry registry;
  private final MetadataClient metadata;
  private final Authorizer authorizer;

  /** All arguments are confined to {@code mainLoop}. {@code registry} must be complete. */
  public MainLoopApis(
      EventLoop mainLoop, ApiRegistry registry, MetadataClient metadata, Authorizer authorizer) {
    this.mainLoop = mainLoop;
    this.registry = registry;
    this.metadata = metadata;
    this.authorizer = authorizer;
  }

  ApiRegistry getRegistry() {
    return registry;
  }

  /** Must precede the requests of {@code client}. */
  void announceConnection(KafkaConnectionState client) {
    mainLoop.execute(() -> client.setAcceptedAtVersion(metadata.getReceivedVersion()));
  }

  /**
   * The guard runs on the main loop too, so that it and the handler see the same image. The
   * requests of all connections share one work budget per cycle there.
   */
  void forwardRequest(ApiRegistry.Api<?> api, KafkaRequest request, ApiMessage body) {
    Runnable dispatcher =
        () -> {
          mainLoop.getWorkBudget().charge(request.getWorkUnits());
          request.moveToLoop(mainLoop, authorizer);
          registry.dispatchAdmittedRequest(api, request, body);
        };
    mainLoop.execute(() -> mainLoop.executeInNextCycle(dispatcher));
  }
}
