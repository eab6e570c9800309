package io.onelog.server.api;

import io.onelog.metadata.Command;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Consumer groups and their lag. */
final class GroupRoutes {
  private final ApiContext context;

  GroupRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/groups", Permission.AUTHENTICATED, this::listGroups);
    routes.addRoute("GET", "/v1/groups/{id}", Permission.AUTHENTICATED, this::describeGroup);
    routes.addRoute("DELETE", "/v1/groups/{id}", Permission.AUTHENTICATED, this::deleteGroup);
    routes.addRoute(
        "POST", "/v1/groups/{id}/protect", Permission.AUTHENTICATED, this::protectGroup);
    routes.addRoute(
        "POST",
        "/v1/groups/{id}/release",
        Permission.AUTHENTICATED,
        request -> releaseGroup(request, null));
    routes.addRoute(
        "POST",
        "/v1/groups/{id}/streams/{stream}/release",
        Permission.AUTHENTICATED,
        request -> releaseGroup(request, request.getPathParameter("stream")));
  }

  private GroupView.Listing listGroups(ApiRequest request) {
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    List<GroupView> groups = fetchGroups(snapshot, null);
    if (request.isClusterVisible()) {
      return GroupView.describeGroups(snapshot, groups);
    }
    return new GroupView.Listing(
        groups.stream()
            .filter(group -> request.isVisible(Permission.DESCRIBE_GROUP, group.id()))
            .map(group -> hideStreams(request, group))
            .toList(),
        List.of());
  }

  private GroupView describeGroup(ApiRequest request) {
    String groupId = request.getVisibleName("id", Permission.DESCRIBE_GROUP);
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    List<GroupView> groups = fetchGroups(snapshot, groupId);
    if (groups.isEmpty()) {
      throw new ApiException(Code.NOT_FOUND, "group '" + groupId + "' does not exist");
    }
    return hideStreams(request, groups.getFirst());
  }

  private static GroupView hideStreams(ApiRequest request, GroupView group) {
    return group.filterStreams(name -> request.isVisible(Permission.DESCRIBE_STREAM, name));
  }

  private Object deleteGroup(ApiRequest request) {
    return changeGroup(request, Command.DeleteGroup::new);
  }

  private Object protectGroup(ApiRequest request) {
    return changeGroup(request, Command.ProtectGroup::new);
  }

  private Object releaseGroup(ApiRequest request, @Nullable String streamName) {
    return changeGroup(request, groupId -> new Command.ReleaseGroup(groupId, streamName));
  }

  private Object changeGroup(ApiRequest request, Function<String, Command> commandFactory) {
    String groupId = request.getAuthorizedName("id", Permission.MANAGE_GROUP);
    context.mainLoop().submitCommand(commandFactory.apply(groupId));
    return Map.of("id", groupId);
  }

  private List<GroupView> fetchGroups(ClusterSnapshot snapshot, @Nullable String groupId) {
    List<GroupView> groups = context.queries().fetchGroups(snapshot, groupId, false);
    if (groups == null) {
      throw new ApiException(
          Code.UNAVAILABLE, "no storage node that reaches the controller answered");
    }
    return groups;
  }
}
