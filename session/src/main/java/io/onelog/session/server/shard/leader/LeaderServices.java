package io.onelog.session.server.shard.leader;

import io.onelog.metadata.CommandSubmitter;
import io.onelog.session.server.shard.connection.EventSender;
import io.onelog.session.server.shard.delivery.DeliveryWindow;
import io.onelog.session.server.shard.delivery.MessageCache;
import io.onelog.session.server.shard.listing.ListingQueue;
import io.onelog.session.server.shard.outbox.EventServices;
import io.onelog.session.server.shard.sharing.ShareTransport;

/** What the leaders of a shard loop share in order to send. */
public record LeaderServices(
    EventSender eventSender,
    ShareTransport shareTransport,
    MessageCache.Capacity cacheCapacity,
    DeliveryWindow deliveryWindow,
    EventServices events,
    ListingQueue listings,
    CommandSubmitter controller) {}
