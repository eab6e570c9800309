package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.KeyPattern;
import io.onelog.metadata.access.NamePattern;
import io.onelog.metadata.access.Resource;
import io.onelog.stream.record.Slice;
import java.util.List;

/** A rule with its patterns parsed. */
final class CompiledRule {
  private final AccessRule rule;
  private final NamePattern name;
  private final Level[] keyLevels;
  private final boolean hasKeyWildcard;

  CompiledRule(AccessRule rule) {
    this.rule = rule;
    name = NamePattern.parse(rule.name());
    KeyPattern key = KeyPattern.parse(rule.key());
    keyLevels = key.levels().stream().map(Level::new).toArray(Level[]::new);
    hasKeyWildcard = key.hasWildcard();
  }

  boolean appliesTo(AccessOperation operation, Resource resource) {
    return rule.resource() == resource && rule.operation().implies(operation);
  }

  NamePattern getName() {
    return name;
  }

  boolean coversEveryKey() {
    return keyLevels.length == 0;
  }

  /** Tests the key between the indexes {@code start} and {@code end}. It allocates nothing. */
  boolean matchesKey(Slice topic, int start, int end, Bindings bindings) {
    int levelStart = start;
    for (Level level : keyLevels) {
      if (levelStart > end) {
        return false;
      }
      int levelEnd = level.matchAt(topic, levelStart, bindings);
      if (levelEnd < 0) {
        return false;
      }
      levelStart = levelEnd + 1;
    }
    return hasKeyWildcard || levelStart > end;
  }

  /** Returns whether every key that the levels of an MQTT filter match is a key of this rule. */
  boolean coversKeys(List<String> filterLevels, Bindings bindings) {
    for (int i = 0; i < keyLevels.length; i++) {
      if (i == filterLevels.size() || !keyLevels[i].covers(filterLevels.get(i), bindings)) {
        return false;
      }
    }
    return hasKeyWildcard || filterLevels.size() == keyLevels.length;
  }

  private static final class Level {
    private final NamePattern pattern;
    private final byte[] prefix;
    private final byte[] suffix;

    Level(NamePattern pattern) {
      this.pattern = pattern;
      prefix = pattern.prefix().getBytes(UTF_8);
      suffix = pattern.suffix().getBytes(UTF_8);
    }

    /** Returns the end of the topic level at {@code start} if it matches, or else -1. */
    int matchAt(Slice topic, int start, Bindings bindings) {
      // None of the three parts holds a slash, so a match cannot leave the level.
      byte[] value = bindings.getLevelValue(pattern.placeholder());
      if (value == null
          || !topic.matchesAt(start, prefix)
          || !topic.matchesAt(start + prefix.length, value)
          || !topic.matchesAt(start + prefix.length + value.length, suffix)) {
        return -1;
      }
      int matchEnd = start + prefix.length + value.length + suffix.length;
      int levelEnd = topic.findByte('/', matchEnd);
      return pattern.isOpenEnded() || levelEnd == matchEnd ? levelEnd : -1;
    }

    boolean covers(String filterLevel, Bindings bindings) {
      return switch (filterLevel) {
        case "#" -> false;
        case "+" -> pattern.matchesEverything();
        default -> matchAt(new Slice().wrap(filterLevel.getBytes(UTF_8)), 0, bindings) >= 0;
      };
    }
  }
}
