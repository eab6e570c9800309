package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.util.List;

/** Makes one system call fail with {@code EPERM}, as a container's seccomp profile does. */
final class SystemCallFilter {
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;
  private static final int SECCOMP_RET_EPERM = 0x0005_0001;
  private static final int SECCOMP_RET_ALLOW = 0x7FFF_0000;
  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_JUMP_IF_EQUAL = 0x15;
  private static final int BPF_RETURN = 0x06;
  private static final NativeFunction PRCTL =
      new NativeFunction(
          "prctl",
          List.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private SystemCallFilter() {}

  /** Restricts the calling thread until it ends, and returns whether the kernel supports that. */
  static boolean forbidSystemCall(int number) {
    long[] instructions = {
      encodeInstruction(BPF_LOAD_WORD, 0, 0),
      encodeInstruction(BPF_JUMP_IF_EQUAL, 1, number),
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_EPERM),
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_ALLOW)
    };
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(JAVA_LONG, instructions).address();
      long program = arena.allocateFrom(JAVA_LONG, instructions.length, address).address();
      return PRCTL.call(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) == 0
          && PRCTL.call(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0L, 0L) == 0;
    }
  }

  /** Returns a little-endian {@code struct sock_filter}. */
  private static long encodeInstruction(long code, long skipCountIfFalse, long operand) {
    return code | skipCountIfFalse << 24 | operand << 32;
  }
}
