package io.onelog.kafka.produce;

import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.stream.server.BatchProducer;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The part of the write path that runs on the shard loops, and the source of each I/O loop's part.
 */
public final class ProduceService {
  /** What the write path uses on one shard loop. */
  public record Target(ShardResolver shards, BatchProducer producer) {}

  private final ShardLoops<ShardWriter> writers;
  private final BatchProducer validatorSource;
  private final Executor workers;
  private final ExpensiveBatches expensiveBatches;
  private final ErrorCounter errors;
  private final HeldBytes heldBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

  public ProduceService(
      Environment main,
      ProduceConfig config,
      ShardLoops<Target> targets,
      Executor workers,
      ErrorCounter errors) {

    this.validatorSource = targets.getComponent(0).producer();
    this.workers = workers;
    this.expensiveBatches = new ExpensiveBatches(main, workers, validatorSource);
    this.errors = errors;
    this.heldBytes = new HeldBytes(config.maxHeldBytes());
    this.writers = targets.mapComponents(target -> createWriter(config, target));
  }

  private ShardWriter createWriter(ProduceConfig config, Target target) {
    BatchDispatcher dispatcher =
        new BatchDispatcher(config, target.shards(), target.producer(), heldBytes);
    EventLoop loop = target.shards().getEnvironment().loop();
    return new ShardWriter(
        dispatcher,
        new BatchForwarder(dispatcher, heldBytes),
        new ForwardedBatchReceiver(dispatcher, () -> createValidation(loop), heldBytes));
  }

  private BatchValidation createValidation(EventLoop loop) {
    return new BatchValidation(loop, workers, validatorSource, expensiveBatches);
  }

  /** As the result of {@link #registerApis}, for other nodes' batches on one shard loop. */
  public boolean hasForwardedBatchesUnderOlderAccess(int loopIndex) {
    return writers.getComponent(loopIndex).receiver().hasBatchesUnderOlderAccess();
  }

  /**
   * Serves Produce on the I/O loop to which the arguments are confined. Returns {@link
   * OpenBatchCounter#hasBatchesUnderOlderAccess} for that loop.
   */
  public BooleanSupplier registerApis(
      Environment environment,
      TopicDirectory directory,
      SiteAffinity affinity,
      ApiRegistry registry) {
    EventLoop loop = environment.loop();

    OpenBatchCounter openBatches = new OpenBatchCounter(directory);
    ProduceContext context =
        new ProduceContext(
            loop, directory, createValidation(loop), writers, queuedBytes, heldBytes, openBatches);
    new ProduceHandler(environment, context, affinity, errors).registerApis(registry);
    return openBatches::hasBatchesUnderOlderAccess;
  }
}
