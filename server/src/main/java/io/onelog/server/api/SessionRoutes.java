package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.security.Principal;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.ReadPosition;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Caller;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionAdministration.Action;
import io.onelog.session.server.state.SessionDescription;
import io.onelog.session.server.state.SessionDescription.PendingDelivery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The MQTT session of one client id. A change returns the session as it was before. */
final class SessionRoutes {
  private static final String PATH = "/v1/sessions/{client_id}";

  private final ApiContext context;

  SessionRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET", PATH, Permission.AUTHENTICATED, request -> applyAction(request, Action.DESCRIBE));
    routes.addRoute(
        "POST",
        PATH + "/disconnect",
        Permission.AUTHENTICATED,
        request -> applyAction(request, Action.DISCONNECT));
    routes.addRoute(
        "DELETE", PATH, Permission.AUTHENTICATED, request -> applyAction(request, Action.DELETE));
  }

  private SessionView applyAction(ApiRequest request, Action action) {
    String clientId =
        request.getAuthorizedName(
            "client_id",
            action == Action.DESCRIBE ? Permission.DESCRIBE_CLIENT : Permission.MANAGE_CLIENT);
    int pendingStartIndex =
        request
            .getLongQueryParameter("pending_start_index", 0, Integer.MAX_VALUE)
            .orElse(0L)
            .intValue();
    if (pendingStartIndex > 0) {
      context.requireVersion(ClusterVersion.V3, "pending_start_index");
    }
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    StreamInfo sessions = StreamNames.requireSessionStream(metadata);
    ShardId shardId =
        new ShardId(
            sessions.id(), ClientIdPartitioner.getShardIndex(clientId, sessions.getShardCount()));
    SessionAdministration.Report report =
        context
            .queries()
            .queryLeader(
                shardId,
                new Query.ApplySessionAction(shardId, clientId, action, pendingStartIndex),
                action == Action.DESCRIBE,
                QueryResult.SessionResult.class)
            .report();
    SessionDescription session = report.session();
    if (session == null) {
      throw new ApiException(
          Code.NOT_FOUND,
          "client id '%s' has no session; its stored credential: %s"
              .formatted(clientId, report.credential().name().toLowerCase(Locale.ROOT)));
    }
    return new SessionView(
        clientId,
        session.isConnected(),
        formatPrincipal(session.principal()),
        report.credential(),
        session.gateway() == null ? null : session.gateway().nodeId(),
        session.connectedAtMs(),
        session.isConnected() ? null : session.disconnectedAtMs(),
        session.expirySeconds(),
        session.willTopic(),
        shardId.index(),
        session.subscriptions(),
        session.pendingCount(),
        describePending(request.getCaller(), metadata, session.pending(), action),
        session.expiredCount(),
        session.backlog().entrySet().stream()
            .map(
                cursor ->
                    new SessionView.BacklogStart(
                        StreamNames.getName(metadata, cursor.getKey().streamId()),
                        cursor.getKey().index(),
                        cursor.getValue()))
            .toList());
  }

  private static String formatPrincipal(Principal principal) {
    return switch (principal) {
      case Principal.Anonymous _ -> principal.name();
      case Principal.AuthenticatedUser _ -> "user:" + principal.name();
      case Principal.Device _ -> "device:" + principal.name();
    };
  }

  private List<SessionView.PendingMessage> describePending(
      Caller caller, ClusterMetadata metadata, List<PendingDelivery> pending, Action action) {
    List<SessionView.PendingMessage> messages = new ArrayList<>();
    // A leader that fails is not asked again, or each message would add its timeout.
    Set<Integer> skippedNodes = new HashSet<>(List.of(ShardInfo.NO_NODE));
    for (PendingDelivery delivery : pending) {
      String stream = StreamNames.getName(metadata, delivery.source().streamId());
      int leaderId = metadata.getLeaderId(delivery.source());
      RecordView record = null;
      if (action == Action.DESCRIBE
          && !skippedNodes.contains(leaderId)
          && caller.isAllowed(Permission.READ_STREAM, stream)) {
        if (readRecord(leaderId, delivery) instanceof QueryResult.Records answer) {
          record =
              answer.records().stream()
                  .filter(stored -> stored.offset() == delivery.offset())
                  .map(RecordView::describeRecord)
                  .findFirst()
                  .orElse(null);
        } else {
          skippedNodes.add(leaderId);
        }
      }
      messages.add(
          new SessionView.PendingMessage(
              stream,
              delivery.source().index(),
              delivery.offset(),
              delivery.qos(),
              delivery.state(),
              record));
    }
    return messages;
  }

  private @Nullable QueryResult readRecord(int leaderId, PendingDelivery delivery) {
    ShardId source = delivery.source();
    Query query =
        new Query.ReadRecords(
            source.streamId(),
            Map.of(source.index(), ReadPosition.ofOffset(delivery.offset())),
            null,
            null,
            1,
            null);
    return context.queries().queryNodes(Map.of(leaderId, query)).get(leaderId);
  }
}
