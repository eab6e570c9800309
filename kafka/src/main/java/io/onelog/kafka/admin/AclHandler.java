package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestHandler;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessRule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData.AclDescription;
import org.apache.kafka.common.message.DescribeAclsResponseData.DescribeAclsResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Serves DescribeAcls, CreateAcls and DeleteAcls with the access rules. See {@link AclMapping}. */
record AclHandler(ClusterView cluster, LocalNode node, ErrorCounter errors) {
  private static final int MAX_ATTEMPTS = 10;

  /** Each filter is compared with every rule, on the main loop. */
  private static final int MAX_FILTER_COUNT = 256;

  /** Twice the ACLs that the greatest number of rules can stand for. */
  private static final int MAX_MATCH_COUNT = 40_000;

  /** Tools take this code to mean that a broker has no ACLs, and carry on. */
  private static final AdminResult NO_AUTHENTICATION =
      new AdminResult(
          Errors.SECURITY_DISABLED,
          "this listener does not authenticate, so no rule applies to it; use 'onelog rule'");

  private static final AdminResult UNKNOWN_CODE =
      new AdminResult(Errors.INVALID_REQUEST, "the filter has an unknown type or operation");

  /** One of the ACLs of {@code rule}. */
  private record StoredAcl(AccessRule rule, AclBinding binding) {}

  void registerApis(ApiRegistry registry) {
    registerApi(registry, DescribeAclsRequestData.class, ApiKeys.DESCRIBE_ACLS, this::describeAcls);
    registerApi(registry, CreateAclsRequestData.class, ApiKeys.CREATE_ACLS, this::createAcls);
    registerApi(
        registry,
        DeleteAclsRequestData.class,
        ApiKeys.DELETE_ACLS,
        (request, body) -> deleteAcls(request, body, 1));
  }

  private <T extends ApiMessage> void registerApi(
      ApiRegistry registry, Class<T> bodyType, ApiKeys key, RequestHandler<T> handler) {
    RequestHandler<T> next = AdminRefusals.requireCurrentMetadata(cluster, errors, handler);
    registry.register(
        bodyType,
        3,
        key,
        (request, body) -> {
          if (request.isAnonymous()) {
            AdminRefusals.refuseRequest(request, body, NO_AUTHENTICATION, errors);
          } else {
            next.handleRequest(request, body);
          }
        });
  }

  private List<StoredAcl> listStoredAcls() {
    List<StoredAcl> acls = new ArrayList<>();
    for (AccessRule rule : new LinkedHashSet<>(cluster.getMetadata().getAccessControl().rules())) {
      AclMapping.listBindings(rule).forEach(binding -> acls.add(new StoredAcl(rule, binding)));
    }
    return acls;
  }

  private void describeAcls(KafkaRequest request, DescribeAclsRequestData body) {
    AclBindingFilter filter =
        new AclBindingFilter(
            new ResourcePatternFilter(
                ResourceType.fromCode(body.resourceTypeFilter()),
                body.resourceNameFilter(),
                PatternType.fromCode(body.patternTypeFilter())),
            new AccessControlEntryFilter(
                body.principalFilter(),
                body.hostFilter(),
                AclOperation.fromCode(body.operation()),
                AclPermissionType.fromCode(body.permissionType())));
    if (filter.isUnknown()) {
      AdminRefusals.refuseRequest(request, body, UNKNOWN_CODE, errors);
      return;
    }

    Map<ResourcePattern, DescribeAclsResource> resources = new LinkedHashMap<>();
    listStoredAcls().stream()
        .filter(acl -> filter.matches(acl.binding()))
        .map(StoredAcl::binding)
        .distinct()
        .forEach(
            binding ->
                resources
                    .computeIfAbsent(binding.pattern(), AclHandler::describeResource)
                    .acls()
                    .add(describeEntry(binding.entry())));
    request.respond(
        new DescribeAclsResponseData()
            .setErrorMessage(null)
            .setResources(List.copyOf(resources.values())));
  }

  private static DescribeAclsResource describeResource(ResourcePattern pattern) {
    return new DescribeAclsResource()
        .setResourceType(pattern.resourceType().code())
        .setResourceName(pattern.name())
        .setPatternType(pattern.patternType().code());
  }

  private static AclDescription describeEntry(AccessControlEntry entry) {
    return new AclDescription()
        .setPrincipal(entry.principal())
        .setHost(entry.host())
        .setOperation(entry.operation().code())
        .setPermissionType(entry.permissionType().code());
  }

  private void createAcls(KafkaRequest request, CreateAclsRequestData body) {
    Set<AccessRule> existing = Set.copyOf(cluster.getMetadata().getAccessControl().rules());
    Set<AclCreation> requested = new HashSet<>(body.creations());
    CreateAclsResponseData response = new CreateAclsResponseData();
    List<AclCreationResult> acceptedResults = new ArrayList<>();
    Set<AccessRule> added = new LinkedHashSet<>();
    for (AclCreation creation : body.creations()) {
      AclCreationResult result = new AclCreationResult();
      response.results().add(result);
      try {
        List<AccessRule> rules = AclMapping.listRules(CreateAclsRequest.aclBinding(creation));
        for (AccessRule rule : rules) {
          if (!existing.contains(rule) && !isWhollyRequested(rule, requested)) {
            throw new IllegalArgumentException(AclMapping.describeSplit(rule));
          }
        }
        added.addAll(rules);
        acceptedResults.add(result);
      } catch (IllegalArgumentException e) {
        setResult(result, new AdminResult(Errors.INVALID_REQUEST, e.getMessage()));
      }
    }
    if (added.isEmpty()) {
      request.respond(response);
      return;
    }
    AdminCommands.submitCommand(
        cluster,
        new Command.ChangeAccess(new AccessChange.AddRules(List.copyOf(added))),
        outcome -> {
          acceptedResults.forEach(result -> setResult(result, outcome));
          request.respond(response);
        });
  }

  private static boolean isWhollyRequested(AccessRule rule, Set<AclCreation> requested) {
    return AclMapping.listBindings(rule).stream()
        .map(CreateAclsRequest::aclCreation)
        .allMatch(requested::contains);
  }

  private void setResult(AclCreationResult result, AdminResult outcome) {
    result.setErrorCode(errors.recordError(outcome.error())).setErrorMessage(outcome.message());
  }

  private void deleteAcls(KafkaRequest request, DeleteAclsRequestData body, int attemptCount) {
    List<List<StoredAcl>> matches = matchFilters(body);
    if (matches == null) {
      String message =
          "a request may have %d filters and %d matches"
              .formatted(MAX_FILTER_COUNT, MAX_MATCH_COUNT);
      AdminRefusals.refuseRequest(
          request, body, new AdminResult(Errors.INVALID_REQUEST, message), errors);
      return;
    }
    List<AdminResult> verdicts = checkFilters(body, matches);
    List<AccessRule> removed =
        matches.stream().flatMap(List::stream).map(StoredAcl::rule).distinct().toList();
    Consumer<AdminResult> responder =
        outcome -> request.respond(createDeletionResponse(matches, verdicts, outcome));
    if (removed.isEmpty()) {
      // The repetition of a pending deletion matches nothing, and must report pending too.
      awaitEnforcement(responder);
      return;
    }
    cluster
        .getClient()
        .submit(
            new Command.ChangeAccess(new AccessChange.RemoveRules(removed)),
            result -> {
              if (result.isOk()) {
                awaitEnforcement(responder);
              } else if (result.status() != CommandResult.Status.NOT_FOUND) {
                responder.accept(AdminResult.fromCommand(result));
              } else if (attemptCount < MAX_ATTEMPTS) {
                deleteAcls(request, body, attemptCount + 1);
              } else {
                responder.accept(new AdminResult(Errors.REQUEST_TIMED_OUT, result.message()));
              }
            });
  }

  /** Returns a mutable list of the matches of each filter, or null if a limit is exceeded. */
  private @Nullable List<List<StoredAcl>> matchFilters(DeleteAclsRequestData body) {
    if (body.filters().size() > MAX_FILTER_COUNT) {
      return null;
    }
    List<StoredAcl> acls = listStoredAcls();
    List<List<StoredAcl>> matches = new ArrayList<>();
    int matchCount = 0;
    for (var item : body.filters()) {
      AclBindingFilter filter = parseFilter(item);
      matches.add(
          acls.stream()
              .filter(acl -> !filter.isUnknown() && filter.matches(acl.binding()))
              .toList());
      matchCount += matches.getLast().size();
      if (matchCount > MAX_MATCH_COUNT) {
        return null;
      }
    }
    return matches;
  }

  private static AclBindingFilter parseFilter(DeleteAclsRequestData.DeleteAclsFilter filter) {
    return new AclBindingFilter(
        new ResourcePatternFilter(
            ResourceType.fromCode(filter.resourceTypeFilter()),
            filter.resourceNameFilter(),
            PatternType.fromCode(filter.patternTypeFilter())),
        new AccessControlEntryFilter(
            filter.principalFilter(),
            filter.hostFilter(),
            AclOperation.fromCode(filter.operation()),
            AclPermissionType.fromCode(filter.permissionType())));
  }

  /**
   * Refuses each filter that would delete only some ACLs of a rule, and empties its {@code
   * matches}. That may leave another filter with a part of a rule, so it repeats.
   */
  private static List<AdminResult> checkFilters(
      DeleteAclsRequestData body, List<List<StoredAcl>> matches) {
    List<AdminResult> verdicts = new ArrayList<>();
    body.filters()
        .forEach(
            filter ->
                verdicts.add(parseFilter(filter).isUnknown() ? UNKNOWN_CODE : AdminResult.OK));
    boolean hasRefused = true;
    while (hasRefused) {
      hasRefused = false;
      Set<AclBinding> matched = new HashSet<>();
      matches.forEach(acls -> acls.forEach(acl -> matched.add(acl.binding())));
      for (int index = 0; index < matches.size(); index++) {
        Optional<AccessRule> splitRule =
            matches.get(index).stream()
                .map(StoredAcl::rule)
                .filter(rule -> !matched.containsAll(AclMapping.listBindings(rule)))
                .findFirst();
        if (splitRule.isPresent()) {
          verdicts.set(
              index,
              new AdminResult(Errors.INVALID_REQUEST, AclMapping.describeSplit(splitRule.get())));
          matches.set(index, List.of());
          hasRefused = true;
        }
      }
    }
    return verdicts;
  }

  private void awaitEnforcement(Consumer<AdminResult> callback) {
    node.enforceAccess(
        pendingIds ->
            callback.accept(
                pendingIds.isEmpty()
                    ? AdminResult.OK
                    : new AdminResult(
                        Errors.REQUEST_TIMED_OUT,
                        ("the deletion is stored, but pending on the nodes %s, which may grant the"
                                + " old access; repeat the request once they are in contact")
                            .formatted(pendingIds))));
  }

  private DeleteAclsResponseData createDeletionResponse(
      List<List<StoredAcl>> matches, List<AdminResult> verdicts, AdminResult outcome) {
    DeleteAclsResponseData response = new DeleteAclsResponseData();
    for (int index = 0; index < matches.size(); index++) {
      AdminResult verdict = verdicts.get(index).isOk() ? outcome : verdicts.get(index);
      DeleteAclsFilterResult result =
          new DeleteAclsFilterResult()
              .setErrorCode(errors.recordError(verdict.error()))
              .setErrorMessage(verdict.message());
      if (verdict.isOk()) {
        result.setMatchingAcls(
            matches.get(index).stream()
                .map(acl -> DeleteAclsResponse.matchingAcl(acl.binding(), ApiError.NONE))
                .toList());
      }
      response.filterResults().add(result);
    }
    return response;
  }
}
