package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Sparkplug host gets the messages of an edge node once and in order, across all its topics. */
public final class SparkplugClients {
  private static final List<String> TOPICS =
      List.of(
          "spBv1.0/depot/NBIRTH/edge",
          "spBv1.0/depot/DBIRTH/edge/meter",
          "spBv1.0/depot/NDATA/edge",
          "spBv1.0/depot/DDATA/edge/meter");

  private boolean hasSubscribed;
  private int publishedCount;
  private int receivedCount;

  public Client createHost(ClientContext clientContext) {
    return new SessionEndpoint(clientContext, true, "spBv1.0/#") {
      @Override
      public void generateLoad() {
        hasSubscribed |= isSubscribed();
      }

      @Override
      void onMessage(Text message) {
        context.coverage().increment("mqtt.sparkplug_messages");
        if (Integer.parseInt(message.payload()) != receivedCount++) {
          context.reportInvalidResponse(
              "expected sequence=" + (receivedCount - 1) + ", got " + message);
        }
      }

      @Override
      public @Nullable String findPendingWork(long sinceNanos) {
        return receivedCount < publishedCount
            ? "awaits sequence=" + receivedCount
            : super.findPendingWork(sinceNanos);
      }
    };
  }

  public Client createEdgeNode(ClientContext clientContext) {
    return new SessionEndpoint(clientContext, true, null) {
      @Override
      public void generateLoad() {
        if (hasSubscribed && canPublish()) {
          publish(
              new Text(
                  TOPICS.get(publishedCount % TOPICS.size()),
                  Integer.toString(publishedCount),
                  false));
          publishedCount++;
        }
      }
    };
  }
}
