package io.onelog.cli.schema;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.metadata.state.VersionedCodec;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Describes hand-written formats by their bytecode: the sequence of writes in each method, and the
 * constants that hold type tags, versions and positions. Each write is listed with the last name or
 * constant that its argument loads.
 */
final class EncoderSchema {
  private static final Pattern LAYOUT_CONSTANT =
      Pattern.compile(".*(_AT|_OFFSET|VERSION|MAGIC|_FLAG|_MASK|_SHIFT|_TYPE|HEADER_BYTES)");
  private static final Pattern BUFFER_WRITE = Pattern.compile("put(Short|Int|Long|Double)");

  /** Specifications, not cluster versions, define what these modules encode by hand. */
  private static final Pattern CLIENT_PROTOCOL_CLASS =
      Pattern.compile("io\\.onelog\\.(kafka|mqtt)\\..*");

  private EncoderSchema() {}

  static List<String> describeEncoders(Class<?> type, ClassModel model, ClusterVersion version) {
    String className = FormatSchema.getName(type);
    List<String> lines = new ArrayList<>();
    boolean isInternal = !CLIENT_PROTOCOL_CLASS.matcher(type.getName()).matches();
    for (MethodModel method : model.methods()) {
      List<String> writes = method.code().map(EncoderSchema::listWrites).orElse(List.of());
      if (isInternal && !writes.isEmpty() && isMethodUsedIn(type, method, version)) {
        String name = method.methodName().stringValue().replaceAll("^lambda\\$|\\$[0-9]+$", "");
        lines.add("encoder %s.%s: %s".formatted(className, name, String.join(", ", writes)));
      }
    }
    boolean hasEncoder = !lines.isEmpty();
    for (Field field : type.getDeclaredFields()) {
      if (isFormatConstant(field, isInternal, hasEncoder)
          && FormatSchema.existsIn(field, version)) {
        lines.add("constant %s.%s = %s".formatted(className, field.getName(), readConstant(field)));
      }
    }
    return lines;
  }

  /** A method that has {@link Since} but never refers to its version runs in every version. */
  private static boolean isMethodUsedIn(Class<?> type, MethodModel model, ClusterVersion version) {
    for (Method method : type.getDeclaredMethods()) {
      MethodType signature =
          MethodType.methodType(method.getReturnType(), method.getParameterTypes());
      if (model.methodName().equalsString(method.getName())
          && model.methodType().equalsString(signature.descriptorString())
          && !FormatSchema.existsIn(method, version)) {
        String versionName = method.getAnnotation(Since.class).value().name();
        return model
            .code()
            .orElseThrow()
            .elementStream()
            .noneMatch(
                element ->
                    element instanceof FieldInstruction field
                        && field.name().equalsString(versionName));
      }
    }
    return true;
  }

  private static List<String> listWrites(CodeModel code) {
    List<String> writes = new ArrayList<>();
    List<LocalVariable> variables = new ArrayList<>();
    Map<Integer, String> namesBySlot = new HashMap<>();
    String argument = "";
    for (CodeElement element : code) {
      switch (element) {
        case LocalVariable variable -> variables.add(variable);
        case LabelTarget target ->
            variables.stream()
                .filter(variable -> variable.startScope().equals(target.label()))
                .forEach(
                    variable -> namesBySlot.put(variable.slot(), variable.name().stringValue()));
        case LoadInstruction load -> argument = namesBySlot.getOrDefault(load.slot(), "value");
        case FieldInstruction field -> argument = field.name().stringValue();
        case ConstantInstruction constant -> argument = constant.constantValue().toString();
        case InvokeInstruction call when isWrite(call) ->
            writes.add(call.name().stringValue() + "(" + argument + ")");
        case InvokeInstruction call -> argument = call.name().stringValue();
        default -> { // Arithmetic and branches name no argument.
        }
      }
    }
    return writes;
  }

  private static boolean isWrite(InvokeInstruction call) {
    String name = call.name().stringValue();
    return switch (call.owner().asSymbol().displayName()) {
      case "WireWriter" -> name.startsWith("write");

      case "ByteBuffer" ->
          BUFFER_WRITE.matcher(name).matches()
              || (name.equals("put") && call.type().stringValue().matches("\\(I?B\\).*"));
      default ->
          call.typeSymbol().parameterList().stream()
              .anyMatch(parameter -> parameter.displayName().equals("WireWriter"));
    };
  }

  private static boolean isFormatConstant(Field field, boolean isInternal, boolean hasEncoder) {
    Class<?> type = field.getType();
    return Modifier.isStatic(field.getModifiers())
        && (field.isAnnotationPresent(ProtocolConstant.class)
            || type == FormatHeader.class
            || type == VersionedCodec.class
            || (isInternal && type == byte.class)
            || (hasEncoder
                && type.isPrimitive()
                && LAYOUT_CONSTANT.matcher(field.getName()).matches()));
  }

  private static Object readConstant(Field field) {
    try {
      field.setAccessible(true);
      Object value = field.get(null);
      return value instanceof VersionedCodec<?> codec ? codec.getHeader() : value;
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
