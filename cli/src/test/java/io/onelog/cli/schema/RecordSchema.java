package io.onelog.cli.schema;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.TypeId;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the types that {@link io.onelog.core.codec.RecordCodec} encodes, one on each line. */
final class RecordSchema {
  private final ClusterVersion version;
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final List<String> lines = new ArrayList<>();

  RecordSchema(ClusterVersion version) {
    this.version = version;
  }

  List<String> getLines() {
    return lines;
  }

  /** Adds {@code type} if it has a type id, and each class for which its code creates a codec. */
  void addRoots(Class<?> type, ClassModel model) {
    if (type.isAnnotationPresent(TypeId.class)) {
      addType(type);
    }
    model.methods().forEach(method -> method.code().ifPresent(this::addCodecArguments));
  }

  private void addCodecArguments(CodeModel code) {
    ClassDesc argument = null;
    for (CodeElement element : code) {
      if (element instanceof ConstantInstruction load
          && load.constantValue() instanceof ClassDesc type) {
        argument = type;
      } else if (element instanceof InvokeInstruction call
          && argument != null
          && call.owner().asInternalName().endsWith("Codec")
          && call.typeSymbol().parameterList().contains(ConstantDescs.CD_Class)) {
        String signature = "()" + argument.descriptorString();
        addType(
            MethodType.fromMethodDescriptorString(signature, getClass().getClassLoader())
                .returnType());
      }
    }
  }

  private void addType(Class<?> type) {
    // Each cluster version adds a constant to its own enum.
    if (type == ClusterVersion.class
        || !FormatSchema.existsIn(type, version)
        || !visitedTypes.add(type)) {
      return;
    }
    String name = FormatSchema.getName(type);
    if (type.isEnum()) {
      Stream<Field> constants = Stream.of(type.getFields()).filter(Field::isEnumConstant);
      lines.add("enum " + name + ": " + describeConstants(constants.toList()));
    } else if (type.isRecord()) {
      TypeId typeId = type.getAnnotation(TypeId.class);
      lines.add(
          "record %s%s(%s)"
              .formatted(
                  name, typeId == null ? "" : " #" + typeId.value(), describeComponents(type)));
    } else if (type.isSealed()) {
      for (Class<?> member : type.getPermittedSubclasses()) {
        if (FormatSchema.existsIn(member, version)) {
          lines.add("member " + name + ": " + FormatSchema.getName(member));
          addType(member);
        }
      }
    }
  }

  private String describeConstants(List<Field> constants) {
    return constants.stream()
        .filter(constant -> FormatSchema.existsIn(constant, version))
        .map(constant -> constant.getName() + "=" + constants.indexOf(constant))
        .collect(Collectors.joining(", "));
  }

  private String describeComponents(Class<?> type) {
    StringJoiner components = new StringJoiner(", ");
    for (RecordComponent component : type.getRecordComponents()) {
      if (FormatSchema.existsIn(component, version)) {
        components.add(describeType(component.getAnnotatedType()) + " " + component.getName());
      }
    }
    return components.toString();
  }

  private String describeType(AnnotatedType type) {
    String suffix = type.isAnnotationPresent(Nullable.class) ? "?" : "";
    if (type instanceof AnnotatedParameterizedType generic) {
      Class<?> rawType = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
      return Stream.of(generic.getAnnotatedActualTypeArguments())
          .map(this::describeType)
          .collect(Collectors.joining(", ", rawType.getSimpleName() + "<", ">" + suffix));
    }
    Class<?> plainType = (Class<?>) type.getType();
    addType(plainType);
    return (plainType.isArray() ? plainType.getSimpleName() : FormatSchema.getName(plainType))
        + suffix;
  }
}
