package io.onelog.kafka.fetch;

import io.onelog.core.Environment;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.replication.ReplicaManager;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves Fetch without fetch sessions: every request and response names every partition. */
public final class FetchHandler {
  private final FetchContext context;

  public FetchHandler(
      Environment environment,
      FetchConfig config,
      ClusterView cluster,
      ShardResolver shards,
      ReplicaManager replicas,
      ErrorCounter errors) {
    FetchWaiters waiters = new FetchWaiters();
    replicas.addCommitListener(waiters::wakeCommitted);
    // Deferred until the replicas have seen the same image.
    cluster.getClient().addListener(_ -> environment.loop().execute(waiters::wakeAll));
    context =
        new FetchContext(
            environment.loop(),
            config,
            cluster,
            shards,
            new LogEndConfirmations(environment.loop()),
            waiters,
            new ColdFetchQueue(environment.loop(), config.maxColdFetches()),
            errors,
            environment.metrics().counter("onelog.kafka.fetch.bytes", "source", "cache"),
            environment.metrics().counter("onelog.kafka.fetch.bytes", "source", "disk"));
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(FetchRequestData.class, 16, ApiKeys.FETCH, this::handleFetch);
  }

  private void handleFetch(KafkaRequest request, FetchRequestData body) {
    if (body.sessionEpoch() > 0) {
      short errorCode = context.errors().recordError(Errors.FETCH_SESSION_ID_NOT_FOUND);
      request.respond(new FetchResponseData().setErrorCode(errorCode));
    } else {
      new FetchOperation(context, request, body).start();
    }
  }
}
