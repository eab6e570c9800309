package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataClient;
import io.onelog.security.Authorizer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** The APIs that are served on the main loop, as the I/O loops see them. */
public final class MainLoopApis {
  private final EventLoop mainLoop;
  private final ApiRegistry registry;
  private final MetadataClient metadata;
  private final Authorizer authorizer;
  private final Consumer<Consumer<Boolean>> barrier;

  /**
   * All arguments are confined to {@code mainLoop}.
   *
   * @param registry must be complete
   * @param barrier runs its callback after a round trip to the controller, or once that has failed
   */
  public MainLoopApis(
      EventLoop mainLoop,
      ApiRegistry registry,
      MetadataClient metadata,
      Authorizer authorizer,
      Consumer<Consumer<Boolean>> barrier) {
    this.barrier = barrier;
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
    Runnable starter = () -> mainLoop.executeInNextCycle(dispatcher);
    // A join is saved by a compare-and-set.
    if (AbandonedRequestCheck.isDestructive(body) && api.key() != ApiKeys.JOIN_GROUP) {
      mainLoop.execute(() -> barrier.accept(_ -> startUnlessClosed(api, request, starter)));
    } else {
      mainLoop.execute(starter);
    }
  }

  /** A link that is cut would hold the request's command beyond its client's timeout. */
  private void startUnlessClosed(ApiRegistry.Api<?> api, KafkaRequest request, Runnable starter) {
    request.checkClosed(
        mainLoop,
        isClosed -> {
          if (isClosed) {
            request.closeFromAnyLoop(KafkaCloseReason.ABANDONED_REQUEST, "api=" + api.key());
          } else {
            starter.run();
          }
        });
  }
}
