package io.onelog.tiering.layout;

import io.onelog.replication.remote.RemoteRange;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The last part of an object's key. The components are those of its {@link RemoteRange}. */
public record ObjectName(
    long endOffset,
    long baseOffset,
    long lastIndex,
    int lastEpoch,
    int writerEpoch,
    long writerSequence,
    boolean isManifest) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\d{19})-(\\d{1,19})-(\\d{1,19})-(\\d{1,10})-(\\d{1,10})-(\\d{1,19})\\.(range|manifest)");

  public static ObjectName fromRange(RemoteRange range) {
    return new ObjectName(
        range.entries().endOffset(),
        range.entries().baseOffset(),
        range.entries().lastIndex(),
        range.lastEpoch(),
        range.writerEpoch(),
        range.writerSequence(),
        range.isManifest());
  }

  /** Returns null if {@code key} is not that of a range or a manifest. */
  public static @Nullable ObjectName parseKey(String key) {
    Matcher name = SYNTAX.matcher(key.substring(key.lastIndexOf('/') + 1));
    try {
      return name.matches()
          ? new ObjectName(
              Long.parseLong(name.group(1)),
              Long.parseLong(name.group(2)),
              Long.parseLong(name.group(3)),
              Integer.parseInt(name.group(4)),
              Integer.parseInt(name.group(5)),
              Long.parseLong(name.group(6)),
              name.group(7).equals("manifest"))
          : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  public String format() {
    return String.format(
        Locale.ROOT,
        "%019d-%d-%d-%d-%d-%d.%s",
        endOffset,
        baseOffset,
        lastIndex,
        lastEpoch,
        writerEpoch,
        writerSequence,
        isManifest ? "manifest" : "range");
  }
}
