package io.onelog.core.codec;

import static io.onelog.core.codec.CodecGenerator.READER;
import static io.onelog.core.codec.CodecGenerator.WRITER;
import static io.onelog.core.codec.CodecGenerator.describeClass;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A type that one method of {@link WireWriter} writes and one of {@link WireReader} reads. A
 * primitive {@code type} is converted to {@code parameterType}, and from {@code returnType}.
 */
record Scalar(
    Class<?> type,
    String writeMethod,
    Class<?> parameterType,
    String readMethod,
    Class<?> returnType) {
  private static final List<Scalar> ALL =
      List.of(
          new Scalar(boolean.class, "writeBoolean", "readBoolean"),
          new Scalar(byte.class, "writeByte", int.class, "readByte", byte.class),
          new Scalar(short.class, "writeVarint", long.class, "readVarint", long.class),
          new Scalar(int.class, "writeVarint", long.class, "readIntVarint", int.class),
          new Scalar(long.class, "writeVarint", "readVarint"),
          new Scalar(double.class, "writeDouble", "readDouble"),
          new Scalar(String.class, "writeString", "readString"),
          new Scalar(byte[].class, "writeBytes", "readBytes"),
          new Scalar(ByteBuffer.class, "writeBytes", "readSlice"),
          new Scalar(UUID.class, "writeUuid", "readUuid"),
          new Scalar(int[].class, "writeVarints", "readIntVarints"),
          new Scalar(long[].class, "writeVarints", "readVarints"));

  private Scalar(Class<?> type, String writeMethod, String readMethod) {
    this(type, writeMethod, type, readMethod, type);
  }

  static @Nullable Scalar findScalar(Class<?> type) {
    for (Scalar scalar : ALL) {
      if (scalar.type == type) {
        return scalar;
      }
    }
    return null;
  }

  /** Emits code that pops a writer and a value. */
  void emitWrite(CodeBuilder code) {
    emitConversion(code, type, parameterType);
    code.invokevirtual(
        WRITER, writeMethod, MethodTypeDesc.of(WRITER, describeClass(parameterType)));
    code.pop();
  }

  /** Emits code that pops a reader and pushes the value. */
  void emitRead(CodeBuilder code) {
    code.invokevirtual(READER, readMethod, MethodTypeDesc.of(describeClass(returnType)));
    emitConversion(code, returnType, type);
  }

  private static void emitConversion(CodeBuilder code, Class<?> source, Class<?> target) {
    if (source != target) {
      code.conversion(TypeKind.from(source), TypeKind.from(target));
    }
  }
}
