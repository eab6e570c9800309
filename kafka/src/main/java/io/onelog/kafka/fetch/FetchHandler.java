package io.onelog.kafka.fetch;

import io.onelog.core.Environment;
import io.onelog.core.loop.PacedQueue;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves Fetch without fetch sessions: every request and response names every partition. */
public final class FetchHandler {
  private final FetchConfig config;
  private final ShardLoops<ShardReader> readers;
  private final ColdFetchQueue coldFetches;
  private final ErrorCounter errors;

  /**
   * {@code maxBufferedBytes} bounds the direct memory that is kept for records read from disk, and
   * the records on their way from each shard loop.
   */
  public FetchHandler(
      FetchConfig config,
      long maxBufferedBytes,
      ShardLoops<ShardResolver> shards,
      ErrorCounter errors) {
    this.config = config;
    this.readers =
        shards.mapComponents(resolver -> ShardReader.create(resolver, config, maxBufferedBytes));
    this.coldFetches = new ColdFetchQueue(config, maxBufferedBytes);
    this.errors = errors;
  }

  /** Serves Fetch on the I/O loop to which the arguments are confined. */
  public void registerApis(
      Environment environment, TopicDirectory directory, ApiRegistry registry) {
    FetchContext context =
        new FetchContext(
            environment.loop(),
            config,
            directory,
            readers,
            coldFetches,
            new PacedQueue(environment.loop()),
            errors,
            environment.metrics().counter("onelog.kafka.fetch.bytes", "source", "cache"),
            environment.metrics().counter("onelog.kafka.fetch.bytes", "source", "disk"));
    registry.register(
        FetchRequestData.class,
        16,
        ApiKeys.FETCH,
        (request, body) -> handleFetch(context, request, body));
  }

  private static void handleFetch(
      FetchContext context, KafkaRequest request, FetchRequestData body) {
    if (body.sessionEpoch() > 0) {
      short errorCode = context.errors().recordError(Errors.FETCH_SESSION_ID_NOT_FOUND);
      request.respond(new FetchResponseData().setErrorCode(errorCode));
    } else {
      new FetchOperation(context, request, body).start();
    }
  }
}
