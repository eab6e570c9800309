package io.onelog.bench.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Accumulates faults, keeping one count and one example per scope and fault. Thread-safe. */
public final class Findings {
  public static final String READINGS = "readings";
  public static final String COMMANDS = "commands";
  public static final String OUTCOMES = "outcomes";
  public static final String DEVICES = "devices";
  public static final String SUBSCRIBER = "subscriber";
  public static final String RUN = "run";

  private record Key(String scope, FindingKind fault) {}

  private final Map<Key, Finding> findings = new LinkedHashMap<>();

  public static String getGroupScope(int group) {
    return "group " + group;
  }

  /** Adds {@code count} occurrences of {@code fault}. */
  public synchronized void add(String scope, FindingKind fault, long count, String example) {
    findings.merge(
        new Key(scope, fault),
        new Finding(scope, fault, count, example),
        (first, _) -> new Finding(scope, fault, first.count() + count, first.example()));
  }

  /** Adds the findings of another accumulator. */
  public void addAll(List<Finding> others) {
    others.forEach(other -> add(other.scope(), other.fault(), other.count(), other.example()));
  }

  synchronized boolean hasFinding(String scope, FindingKind fault) {
    return findings.containsKey(new Key(scope, fault));
  }

  public synchronized List<Finding> toList() {
    return List.copyOf(findings.values());
  }
}
