package io.onelog.kafka.admin;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.KeyPattern;
import io.onelog.metadata.access.NamePattern;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Translates between access rules and Kafka's ACLs. A rule stands for a fixed set of ACLs, which
 * are created and deleted only together, so an ACL never grants another one's operation.
 */
final class AclMapping {
  private static final String ANY_HOST = "*";
  private static final String CLUSTER_NAME = org.apache.kafka.common.resource.Resource.CLUSTER_NAME;

  private static final Map<Resource, ResourceType> RESOURCE_TYPES =
      Map.of(
          Resource.STREAM, ResourceType.TOPIC,
          Resource.GROUP, ResourceType.GROUP,
          Resource.TRANSACTION, ResourceType.TRANSACTIONAL_ID,
          Resource.CLUSTER, ResourceType.CLUSTER);

  private static final Map<Subject.Kind, String> PRINCIPAL_PREFIXES =
      Map.of(
          Subject.Kind.USER, "User:", Subject.Kind.ROLE, "Role:", Subject.Kind.DEVICE, "Device:");

  private AclMapping() {}

  /**
   * Returns the ACLs that {@code rule} stands for: none if it has a key or a placeholder without
   * one value, or is not about Kafka.
   */
  static List<AclBinding> listBindings(AccessRule rule) {
    ResourceType type = RESOURCE_TYPES.get(rule.resource());
    String name = type == ResourceType.CLUSTER ? CLUSTER_NAME : resolveName(rule);
    if (type == null || name == null || !rule.key().equals(KeyPattern.ANY_TEXT)) {
      return List.of();
    }
    ResourcePattern pattern =
        name.length() > 1 && name.endsWith(NamePattern.ANY_TEXT)
            ? new ResourcePattern(type, name.substring(0, name.length() - 1), PatternType.PREFIXED)
            : new ResourcePattern(type, name, PatternType.LITERAL);
    String principal = PRINCIPAL_PREFIXES.get(rule.subject().kind()) + rule.subject().name();
    return listOperations(rule.resource(), rule.operation()).stream()
        .map(
            operation ->
                new AccessControlEntry(principal, ANY_HOST, operation, AclPermissionType.ALLOW))
        .map(entry -> new AclBinding(pattern, entry))
        .toList();
  }

  /**
   * Returns the rules that {@code binding} needs, which may stand for further ACLs. Throws {@link
   * IllegalArgumentException}, with a message that is fit for a client, if no rules can express it.
   */
  static List<AccessRule> listRules(AclBinding binding) {
    AccessControlEntry entry = binding.entry();
    if (entry.permissionType() != AclPermissionType.ALLOW) {
      throw new IllegalArgumentException("Onelog has no deny rules; it denies what no rule allows");
    }
    if (!entry.host().equals(ANY_HOST)) {
      throw new IllegalArgumentException("a rule applies to every host, so the host must be *");
    }
    Subject subject = parsePrincipal(entry.principal());
    Resource resource = findResource(binding.pattern().resourceType());
    String name = translateName(binding.pattern());
    List<AccessOperation> operations =
        Arrays.stream(AccessOperation.values())
            .filter(operation -> listOperations(resource, operation).contains(entry.operation()))
            .toList();
    if (operations.isEmpty()) {
      throw new IllegalArgumentException(
          "no rule means %s on a %s%s"
              .formatted(
                  entry.operation(), binding.pattern().resourceType(), getHint(entry.operation())));
    }
    return operations.stream()
        .map(operation -> new AccessRule(subject, operation, resource, name))
        .toList();
  }

  private static @Nullable String resolveName(AccessRule rule) {
    NamePattern pattern = NamePattern.parse(rule.name());
    return switch (pattern.placeholder()) {
      case NONE -> rule.name();
      case CLIENT_ID -> null;
      case PRINCIPAL ->
          rule.subject().kind() == Subject.Kind.ROLE
              ? null
              : pattern.prefix()
                  + rule.subject().name()
                  + pattern.suffix()
                  + (pattern.isOpenEnded() ? NamePattern.ANY_TEXT : "");
    };
  }

  static String describeSplit(AccessRule rule) {
    return "%s are one rule, '%s'; name all of them in one request"
        .formatted(listOperations(rule.resource(), rule.operation()), rule);
  }

  private static List<AclOperation> listOperations(Resource resource, AccessOperation operation) {
    if (!resource.supports(operation)) {
      return List.of();
    }
    return switch (operation) {
      case DESCRIBE -> List.of(AclOperation.DESCRIBE);
      case READ -> List.of(AclOperation.READ);
      case WRITE -> List.of(AclOperation.WRITE);
      case ALL -> List.of(AclOperation.ALL);
      case MANAGE ->
          switch (resource) {
            case STREAM ->
                List.of(
                    AclOperation.CREATE,
                    AclOperation.DELETE,
                    AclOperation.ALTER,
                    AclOperation.ALTER_CONFIGS);
            case GROUP -> List.of(AclOperation.DELETE);
            case CLUSTER -> List.of(AclOperation.ALTER);
            default -> List.of();
          };
    };
  }

  private static String getHint(AclOperation operation) {
    return switch (operation) {
      case DESCRIBE_CONFIGS -> "; Describe includes the settings";
      case IDEMPOTENT_WRITE -> "; Write on any topic includes it";
      case CREATE -> "; allow it on the topic *";
      case ALL -> "; give the user the role 'admin'";
      default -> "";
    };
  }

  private static Subject parsePrincipal(String principal) {
    for (Subject.Kind kind : Subject.Kind.values()) {
      String prefix = requireNonNull(PRINCIPAL_PREFIXES.get(kind));
      if (principal.startsWith(prefix) && !principal.equals(prefix + "*")) {
        return new Subject(kind, principal.substring(prefix.length()));
      }
    }
    throw new IllegalArgumentException(
        "a principal is User:NAME, Role:NAME or Device:NAME, without a wildcard");
  }

  private static Resource findResource(ResourceType type) {
    return RESOURCE_TYPES.entrySet().stream()
        .filter(entry -> entry.getValue() == type)
        .map(Map.Entry::getKey)
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("Onelog has no resource of type " + type));
  }

  private static String translateName(ResourcePattern pattern) {
    String name = pattern.name();
    boolean isLiteral = pattern.patternType() == PatternType.LITERAL;
    if (!isLiteral && pattern.patternType() != PatternType.PREFIXED) {
      throw new IllegalArgumentException("the pattern type must be LITERAL or PREFIXED");
    }
    if (pattern.resourceType() == ResourceType.CLUSTER) {
      if (!isLiteral || !name.equals(CLUSTER_NAME)) {
        throw new IllegalArgumentException("the cluster has the literal name " + CLUSTER_NAME);
      }
      return NamePattern.ANY_TEXT;
    }
    boolean isWildcard = isLiteral && name.equals(ResourcePattern.WILDCARD_RESOURCE);
    if (!isWildcard && (name.isEmpty() || name.contains("*") || name.contains("{"))) {
      throw new IllegalArgumentException(
          "the name must not be empty or hold * or {, which a rule would take for a pattern");
    }
    return isLiteral ? name : name + NamePattern.ANY_TEXT;
  }
}
