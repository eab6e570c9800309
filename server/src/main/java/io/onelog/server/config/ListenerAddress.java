package io.onelog.server.config;

import io.onelog.core.HostPort;

/** Where a listener binds, and the address that other nodes and clients are told to use. */
public record ListenerAddress(HostPort bind, HostPort advertised) {}
