package io.onelog.metadata.access;

/**
 * Allows {@code subject} one operation on some resources. Whatever no rule allows is denied, and
 * there are no deny rules, so the order of rules has no meaning.
 *
 * <p>A rule names streams and keys, never MQTT topics. A topic is resolved first, so a record has
 * the same protection under every name and protocol that reaches it.
 *
 * @param name a {@link NamePattern}; {@code *} for a resource without names
 * @param key a {@link KeyPattern} for reading or writing a stream; otherwise {@code #}
 */
public record AccessRule(
    Subject subject, AccessOperation operation, Resource resource, String name, String key) {

  /** Throws {@link IllegalArgumentException} with a message that is fit for a client. */
  public AccessRule {
    if (!resource.supports(operation)) {
      throw new IllegalArgumentException(
          "operation '" + operation + "' does not apply to resource '" + resource + "'");
    }
    if (name.isEmpty()) {
      throw new IllegalArgumentException("the name pattern is empty");
    }
    NamePattern namePattern = NamePattern.parse(name);
    if (!resource.isNamed() && !namePattern.matchesEverything()) {
      throw new IllegalArgumentException("resource '" + resource + "' has no name");
    }
    if (resource != Resource.GROUP
        && namePattern.placeholder() == NamePattern.Placeholder.CLIENT_ID) {
      throw new IllegalArgumentException(
          "{client_id} may stand only in a key or a group name; use {principal}");
    }
    boolean hasKeys =
        resource == Resource.STREAM
            && (operation == AccessOperation.READ || operation == AccessOperation.WRITE);
    if (!KeyPattern.parse(key).levels().isEmpty() && !hasKeys) {
      throw new IllegalArgumentException("only a rule to read or write a stream has a key");
    }
  }

  /** Creates a rule for every key. */
  public AccessRule(Subject subject, AccessOperation operation, Resource resource, String name) {
    this(subject, operation, resource, name, KeyPattern.ANY_TEXT);
  }

  @Override
  public String toString() {
    return "%s %s %s%s%s"
        .formatted(
            subject,
            operation,
            resource,
            resource.isNamed() ? ":" + name : "",
            key.equals(KeyPattern.ANY_TEXT) ? "" : " key=" + key);
  }
}
