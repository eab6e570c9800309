package io.onelog.bench.workload;

/** The SplitMix64 finalizer: a stateless source of reproducible pseudo-random bits. */
public final class Hashing {
  private Hashing() {}

  /** Returns a bijective hash of {@code value} in which every input bit affects every bit. */
  public static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
