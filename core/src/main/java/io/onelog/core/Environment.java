package io.onelog.core;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.loop.EventLoop;

/** The loop that owns a component's state, and the registry for its metrics. */
public record Environment(EventLoop loop, MeterRegistry metrics) {}
