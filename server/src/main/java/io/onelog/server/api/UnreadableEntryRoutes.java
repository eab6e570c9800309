package io.onelog.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.replication.EntrySpan;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.api.UnreadableEntries.ShardSpan;
import io.onelog.server.api.UnreadableEntries.SpanSelection;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Lets an operator list and give up {@link UnreadableEntries}. */
final class UnreadableEntryRoutes {
  private static final String PATH = "/v1/unreadable-entries";

  private final ApiContext context;

  UnreadableEntryRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET",
        PATH,
        Permission.ALTER_CLUSTER,
        _ -> UnreadableEntries.fromSnapshot(takeCompleteSnapshot()));
    routes.addRoute("POST", PATH, Permission.ALTER_CLUSTER, this::acceptLoss);
  }

  /** Returns the selected spans that are still unreadable, so a client repeats the request. */
  private UnreadableEntries acceptLoss(ApiRequest request) {
    SpanSelection selection = request.readBody(SpanSelection.class);
    List<Integer> lostIds = requireNonNullElse(selection.nodeIds(), List.of());
    if (selection.spans() == null
        || selection.spans().stream().anyMatch(Objects::isNull)
        || lostIds.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(
          ApiException.Code.INVALID_REQUEST, "spans must list spans, and node_ids node ids");
    }
    request.setChangeDescription(selection.toString());
    ClusterSnapshot snapshot = takeCompleteSnapshot();
    List<ShardSpan> remainingSpans =
        UnreadableEntries.fromSnapshot(snapshot).spans().stream()
            .filter(span -> selection.spans().stream().anyMatch(span::overlapsSpan))
            .toList();
    Map<ShardId, List<EntrySpan>> spansByShardId = new TreeMap<>();
    for (ShardSpan span : remainingSpans) {
      requireNoOtherHolder(snapshot.getMetadata(), span, lostIds);
      spansByShardId
          .computeIfAbsent(span.toShardId(), _ -> new ArrayList<>())
          .add(span.toEntrySpan());
    }
    spansByShardId.forEach(
        (shardId, spans) ->
            context
                .queries()
                .queryLeader(
                    shardId,
                    new Query.AcceptSpanLoss(shardId, spans, lostIds),
                    true,
                    QueryResult.Completed.class));
    return new UnreadableEntries(remainingSpans);
  }

  /** A missing report must not pass for the absence of unreadable entries. */
  private ClusterSnapshot takeCompleteSnapshot() {
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    if (!snapshot.isControllerReachable()
        || snapshot.getMetadata().getNodes().stream()
            .anyMatch(node -> node.alive() && snapshot.findReport(node.id()) == null)) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE, "the controller or a live node did not answer");
    }
    return snapshot;
  }

  private static void requireNoOtherHolder(
      ClusterMetadata metadata, ShardSpan span, List<Integer> lostIds) {
    List<Integer> deadIds =
        requireNonNull(metadata.getShard(span.toShardId())).replicas().stream()
            .filter(id -> !metadata.isAlive(id) && !lostIds.contains(id))
            .toList();
    if (!deadIds.isEmpty()) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "dead nodes %s may hold %s; start them, or name them too"
              .formatted(deadIds, span.formatSpan()));
    }
  }
}
