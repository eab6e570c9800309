package io.onelog.cli.schema;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AnnotatedElement;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Derives the text that describes the formats of one cluster version from compiled classes. */
final class FormatSchema {
  private FormatSchema() {}

  /** Returns the sorted lines of {@code version}. They name no package, so a class may move. */
  static List<String> describeFormats(Collection<Class<?>> types, ClusterVersion version) {
    RecordSchema records = new RecordSchema(version);
    SortedSet<String> lines = new TreeSet<>();
    for (Class<?> type : types) {
      if (existsIn(type, version) && existsIn(type.getNestHost(), version)) {
        ClassModel model = parseClass(type);
        records.addRoots(type, model);
        lines.addAll(EncoderSchema.describeEncoders(type, model, version));
      }
    }
    lines.addAll(records.getLines());
    return List.copyOf(lines);
  }

  static boolean existsIn(AnnotatedElement element, ClusterVersion version) {
    Since since = element.getAnnotation(Since.class);
    return since == null || version.isAtLeast(since.value());
  }

  static String getName(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1).replace('$', '.');
  }

  private static ClassModel parseClass(Class<?> type) {
    try (InputStream input =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return ClassFile.of().parse(input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
