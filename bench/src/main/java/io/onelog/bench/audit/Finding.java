package io.onelog.bench.audit;

/**
 * All occurrences of one fault in one scope.
 *
 * @param scope the reader or sender that was affected, such as {@code group 2} or {@code commands}
 * @param example the details of the first occurrence
 */
public record Finding(String scope, FindingKind fault, long count, String example) {}
