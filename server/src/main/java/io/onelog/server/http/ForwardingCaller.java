package io.onelog.server.http;

/** A caller that delegates every method to {@link #caller}. */
interface ForwardingCaller extends Caller {
  Caller caller();

  @Override
  default String getName() {
    return caller().getName();
  }

  @Override
  default boolean isValid() {
    return caller().isValid();
  }

  @Override
  default boolean isUpToDate() {
    return caller().isUpToDate();
  }

  @Override
  default boolean isAllowed(Permission permission, String resource) {
    return caller().isAllowed(permission, resource);
  }
}
