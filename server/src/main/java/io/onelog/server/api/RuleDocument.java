package io.onelog.server.api;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.KeyPattern;
import io.onelog.metadata.access.NamePattern;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.server.http.ApiRequest;
import io.onelog.stream.mapping.TopicFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link AccessRule} in JSON. {@code name} defaults to {@code *} for a resource without names.
 */
public record RuleDocument(
    String subject,
    AccessOperation operation,
    Resource resource,
    @Nullable String name,
    @Nullable String key) {

  /** The answer to {@code GET /v1/rules}. */
  public record Listing(long version, List<RuleDocument> rules) {}

  /** The body that adds or removes rules, all or none. */
  public record Batch(List<RuleDocument> rules) {
    public Batch {
      ApiRequest.requireField(rules, "rules");
      rules.forEach(rule -> ApiRequest.requireField(rule, "rules[]"));
    }
  }

  /** The answer to a change: the version of the users and rules that includes it. */
  public record Version(long version) {}

  /** What an MQTT client asks for. */
  public enum Action {
    CONNECT,
    PUBLISH,
    SUBSCRIBE
  }

  /**
   * Asks whether the rules allow an MQTT client an action.
   *
   * @param clientId defaults to the subject's name
   * @param topic the topic or the filter; absent for {@link Action#CONNECT}
   */
  public record Query(
      String subject, Action action, @Nullable String clientId, @Nullable String topic) {
    public Query {
      ApiRequest.requireField(subject, "subject");
      ApiRequest.requireField(action, "action");
      if (Subject.parse(subject).kind() == Subject.Kind.ROLE) {
        throw new IllegalArgumentException("the subject must be user:NAME or device:NAME");
      }
      if (action != Action.CONNECT && (topic == null || !TopicFilter.isValid(topic))) {
        throw new IllegalArgumentException("the field 'topic' must be a valid topic or filter");
      }
    }
  }

  /**
   * The answer to a {@link Query}.
   *
   * @param stream the stream to which a published topic resolves
   */
  public record Verdict(boolean allowed, @Nullable String stream) {}

  public RuleDocument {
    ApiRequest.requireField(subject, "subject");
    ApiRequest.requireField(operation, "operation");
    ApiRequest.requireField(resource, "resource");
    if (resource.isNamed()) {
      ApiRequest.requireField(name, "name");
    }
    createRule(subject, operation, resource, name, key);
  }

  static RuleDocument of(AccessRule rule) {
    return new RuleDocument(
        rule.subject().toString(),
        rule.operation(),
        rule.resource(),
        rule.resource().isNamed() ? rule.name() : null,
        rule.key().equals(KeyPattern.ANY_TEXT) ? null : rule.key());
  }

  AccessRule toRule() {
    return createRule(subject, operation, resource, name, key);
  }

  private static AccessRule createRule(
      String subject,
      AccessOperation operation,
      Resource resource,
      @Nullable String name,
      @Nullable String key) {
    return new AccessRule(
        Subject.parse(subject),
        operation,
        resource,
        requireNonNullElse(name, NamePattern.ANY_TEXT),
        requireNonNullElse(key, KeyPattern.ANY_TEXT));
  }
}
