package io.onelog.mqtt.codec;

import io.onelog.session.Subscription;
import java.util.List;

/** A decoded SUBSCRIBE, with at least one subscription and only valid filters. */
public record SubscribePacket(int packetId, List<Subscription> subscriptions) {}
