package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.NamePattern;
import io.onelog.metadata.access.Resource;
import io.onelog.stream.record.Slice;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The rules that apply to a principal, with placeholders unbound so that devices share them. */
final class Grants {
  private final RuleIndex index;
  private final boolean isUnrestricted;
  private final List<CompiledRule> rules;
  private final Int2ObjectHashMap<StreamGrants> readGrants = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<StreamGrants> writeGrants = new Int2ObjectHashMap<>();

  Grants(RuleIndex index, boolean isUnrestricted, List<CompiledRule> rules) {
    this.index = index;
    this.isUnrestricted = isUnrestricted;
    this.rules = rules;
  }

  RuleIndex getIndex() {
    return index;
  }

  boolean isUnrestricted() {
    return isUnrestricted;
  }

  List<CompiledRule> getRules() {
    return rules;
  }

  /** Returns the rules to read or to write a stream, or null if clients see no such stream. */
  @Nullable StreamGrants getStreamGrants(AccessOperation operation, int streamId) {
    Int2ObjectHashMap<StreamGrants> cache =
        operation == AccessOperation.READ ? readGrants : writeGrants;
    StreamGrants grants = cache.get(streamId);
    if (grants == null) {
      StreamInfo stream = index.getMetadata().getStream(streamId);
      if (stream == null || stream.isInternal()) {
        return null;
      }
      grants = new StreamGrants(stream, operation, rules);
      cache.put(streamId, grants);
    }
    return grants;
  }

  /** The rules for one operation that may apply to one stream. */
  static final class StreamGrants {
    private final String streamName;
    private final boolean isCatchAll;
    private final int prefixBytes;

    /** The levels between the literal prefix and the key. */
    private final int skippedLevelCount;

    private final CompiledRule[] rules;

    private StreamGrants(
        StreamInfo stream, AccessOperation operation, List<CompiledRule> allRules) {
      TopicTemplate template = stream.config().template();
      streamName = stream.name();
      isCatchAll = template.isCatchAll();
      String prefix = template.getLiteralPrefix();
      prefixBytes = prefix.getBytes(UTF_8).length;
      skippedLevelCount = template.beforeKey().substring(prefix.length()).split("/", -1).length - 1;
      rules =
          allRules.stream()
              .filter(rule -> rule.appliesTo(operation, Resource.STREAM))
              .filter(rule -> hasPlaceholder(rule) || rule.getName().matches(stream.name(), ""))
              .toArray(CompiledRule[]::new);
    }

    /** Tests a topic that resolves to this stream. It allocates nothing. */
    boolean matchesTopic(Slice topic, Bindings bindings) {
      int keyStart = prefixBytes;
      for (int count = 0; count < skippedLevelCount; count++) {
        keyStart = Math.min(topic.findByte('/', keyStart) + 1, topic.getLength());
      }
      // The key of a template is one level, which the first level of a pattern consumes whole.
      int keyEnd = isCatchAll ? topic.getLength() : keyStart;
      for (CompiledRule rule : rules) {
        if (matchesStream(rule, bindings) && rule.matchesKey(topic, keyStart, keyEnd, bindings)) {
          return true;
        }
      }
      return false;
    }

    /** Returns whether one rule covers every key that {@code filterLevels} match. */
    boolean coversKeys(List<String> filterLevels, Bindings bindings) {
      for (CompiledRule rule : rules) {
        if (matchesStream(rule, bindings) && rule.coversKeys(filterLevels, bindings)) {
          return true;
        }
      }
      return false;
    }

    private boolean matchesStream(CompiledRule rule, Bindings bindings) {
      return !hasPlaceholder(rule) || bindings.matchesName(rule.getName(), streamName);
    }

    private static boolean hasPlaceholder(CompiledRule rule) {
      return rule.getName().placeholder() != NamePattern.Placeholder.NONE;
    }
  }
}
