package io.onelog.core.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Generates the {@link ValueCodec} of a record or a scalar as a hidden class. For {@code record
 * Item(long id, List<String> tags)} it is equivalent to:
 *
 * <pre>
 * void write(WireWriter writer, Object value) {
 *   writer.writeVarint(((Item) value).id());
 *   codec0.write(writer, ((Item) value).tags());
 * }
 *
 * Object read(WireReader reader) {
 *   return new Item(reader.readVarint(), (List) codec0.read(reader));
 * }
 * </pre>
 *
 * <p>The JIT compiler treats the final fields of a hidden class as constants, and each generated
 * call has its own type profile. See journal/59-jvm-and-codecs.md.
 */
final class CodecGenerator {
  static final ClassDesc WRITER = describeClass(WireWriter.class);
  static final ClassDesc READER = describeClass(WireReader.class);

  private static final ClassDesc VERSION = describeClass(ClusterVersion.class);
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
  private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, READER);

  // The local variable slots of the generated methods' parameters.
  private static final int CODECS_SLOT = 1;
  private static final int READER_SLOT = 1;
  private static final int WRITER_SLOT = 1;
  private static final int VALUE_SLOT = 2;

  /** Uses {@code scalar} if it is present, and otherwise the nested codec at {@code codecIndex}. */
  private record Component(
      String name,
      ClassDesc type,
      @Nullable Scalar scalar,
      int codecIndex,
      boolean isNullable,
      @Nullable AddedIn addedIn,
      @Nullable FollowsRemoved removed,
      @Nullable Since since) {}

  /** The class whose nest the generated class joins, to reach a private record. */
  private final Class<?> host;

  private final ClassDesc generatedClass;
  private final List<ValueCodec> nestedCodecs = new ArrayList<>();

  private CodecGenerator(Class<?> host) {
    this.host = host;
    generatedClass = ClassDesc.of(host.getName() + "Codec");
  }

  static ValueCodec generateRecordCodec(Class<?> type) {
    CodecGenerator generator = new CodecGenerator(type);
    List<Component> components = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      components.add(generator.describeComponent(component));
    }
    return generator.defineCodec(
        code -> components.forEach(component -> generator.emitComponentWrite(code, component)),
        code -> generator.emitRecordRead(code, components));
  }

  /** Returns the codec of a scalar that is nullable or in a collection, and therefore boxed. */
  static ValueCodec generateScalarCodec(Scalar scalar) {
    Class<?> type = scalar.type();
    ClassDesc unboxed = describeClass(type);
    ClassDesc boxed = describeClass(MethodType.methodType(type).wrap().returnType());
    return new CodecGenerator(Scalar.class)
        .defineCodec(
            code -> {
              code.aload(WRITER_SLOT).aload(VALUE_SLOT).checkcast(boxed);
              if (type.isPrimitive()) {
                code.invokevirtual(boxed, type.getName() + "Value", MethodTypeDesc.of(unboxed));
              }
              scalar.emitWrite(code);
            },
            code -> {
              scalar.emitRead(code.aload(READER_SLOT));
              if (type.isPrimitive()) {
                code.invokestatic(boxed, "valueOf", MethodTypeDesc.of(boxed, unboxed));
              }
            });
  }

  static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private Component describeComponent(RecordComponent component) {
    AnnotatedType type = component.getAnnotatedType();
    boolean isNullable = type.isAnnotationPresent(Nullable.class);
    Scalar scalar = isNullable ? null : Scalar.findScalar(component.getType());
    if (scalar == null) {
      nestedCodecs.add(ValueCodecs.forType(type));
    }
    return new Component(
        component.getName(),
        describeClass(component.getType()),
        scalar,
        nestedCodecs.size() - 1,
        isNullable,
        component.getAnnotation(AddedIn.class),
        component.getAnnotation(FollowsRemoved.class),
        component.getAnnotation(Since.class));
  }

  private void emitComponentWrite(CodeBuilder code, Component component) {
    Scalar scalar = component.scalar();
    if (scalar == null) {
      emitCodecLoad(code, component);
    }
    ClassDesc record = describeClass(host);
    code.aload(WRITER_SLOT);
    Since since = component.since();
    if (since != null) {
      code.getstatic(VERSION, since.value().name(), VERSION);
      code.invokestatic(CODEC, "selectOutput", MethodTypeDesc.of(WRITER, WRITER, VERSION));
    }
    code.aload(VALUE_SLOT).checkcast(record);
    code.invokevirtual(record, component.name(), MethodTypeDesc.of(component.type()));
    if (scalar == null) {
      code.invokevirtual(CODEC, component.isNullable() ? "writeNullable" : "write", WRITE_TYPE);
    } else {
      scalar.emitWrite(code);
    }
    if (since != null) {
      code.aload(WRITER_SLOT).getstatic(VERSION, since.value().name(), VERSION);
      code.loadConstant(host.getSimpleName() + "." + component.name());
      code.invokestatic(
          CODEC, "checkOmission", MethodTypeDesc.of(CD_void, WRITER, VERSION, CD_String));
    }
  }

  private void emitRecordRead(CodeBuilder code, List<Component> components) {
    ClassDesc record = describeClass(host);
    code.new_(record).dup();
    List<ClassDesc> parameterTypes = new ArrayList<>();
    for (Component component : components) {
      if (component.removed() != null) {
        emitRemovedRead(code, component.removed());
      }
      emitComponentRead(code, component);
      parameterTypes.add(component.type());
    }
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameterTypes));
  }

  private static void emitRemovedRead(CodeBuilder code, FollowsRemoved removed) {
    code.aload(READER_SLOT)
        .loadConstant(removed.firstVersion())
        .loadConstant(removed.lastVersion());
    code.invokestatic(
        CODEC, "selectRemovedInput", MethodTypeDesc.of(READER, READER, CD_int, CD_int));
    requireNonNull(Scalar.findScalar(removed.type())).emitRead(code);
    TypeKind kind = TypeKind.from(removed.type());
    code.storeLocal(kind, code.allocateLocal(kind));
  }

  private void emitComponentRead(CodeBuilder code, Component component) {
    Scalar scalar = component.scalar();
    if (scalar == null) {
      emitCodecLoad(code, component);
    }
    code.aload(READER_SLOT);
    Since since = component.since();
    if (since != null) {
      code.getstatic(VERSION, since.value().name(), VERSION);
      code.invokestatic(CODEC, "selectInput", MethodTypeDesc.of(READER, READER, VERSION));
    }
    AddedIn addedIn = component.addedIn();
    if (addedIn != null) {
      code.loadConstant(addedIn.formatVersion()).loadConstant(addedIn.defaultValue());
      code.invokestatic(CODEC, "selectInput", MethodTypeDesc.of(READER, READER, CD_int, CD_long));
    }
    if (scalar == null) {
      code.invokevirtual(CODEC, component.isNullable() ? "readNullable" : "read", READ_TYPE);
      code.checkcast(component.type());
    } else {
      scalar.emitRead(code);
    }
  }

  private void emitCodecLoad(CodeBuilder code, Component component) {
    code.aload(code.receiverSlot());
    code.getfield(generatedClass, getFieldName(component.codecIndex()), CODEC);
  }

  private static String getFieldName(int codecIndex) {
    return "codec" + codecIndex;
  }

  private void emitConstructor(CodeBuilder code) {
    code.aload(code.receiverSlot()).invokespecial(CODEC, INIT_NAME, MTD_void);
    for (int index = 0; index < nestedCodecs.size(); index++) {
      code.aload(code.receiverSlot()).aload(CODECS_SLOT).loadConstant(index).aaload();
      code.putfield(generatedClass, getFieldName(index), CODEC);
    }
    code.return_();
  }

  private void emitClass(
      ClassBuilder builder, Consumer<CodeBuilder> writeBody, Consumer<CodeBuilder> readBody) {
    builder.withFlags(ACC_PUBLIC | ACC_FINAL).withSuperclass(CODEC);
    for (int index = 0; index < nestedCodecs.size(); index++) {
      builder.withField(getFieldName(index), CODEC, ACC_PRIVATE | ACC_FINAL);
    }
    MethodTypeDesc constructorType = MethodTypeDesc.of(CD_void, CODEC.arrayType());
    builder
        .withMethodBody(INIT_NAME, constructorType, ACC_PUBLIC, this::emitConstructor)
        .withMethodBody("write", WRITE_TYPE, ACC_PUBLIC, writeBody.andThen(CodeBuilder::return_))
        .withMethodBody("read", READ_TYPE, ACC_PUBLIC, readBody.andThen(CodeBuilder::areturn));
  }

  private ValueCodec defineCodec(Consumer<CodeBuilder> writeBody, Consumer<CodeBuilder> readBody) {
    byte[] classBytes =
        ClassFile.of().build(generatedClass, builder -> emitClass(builder, writeBody, readBody));
    try {
      return MethodHandles.privateLookupIn(host, MethodHandles.lookup())
          .defineHiddenClass(classBytes, true, ClassOption.NESTMATE, ClassOption.STRONG)
          .lookupClass()
          .asSubclass(ValueCodec.class)
          .getConstructor(ValueCodec[].class)
          .newInstance((Object) nestedCodecs.toArray(new ValueCodec[0]));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot generate the codec of " + host.getName(), e);
    }
  }
}
