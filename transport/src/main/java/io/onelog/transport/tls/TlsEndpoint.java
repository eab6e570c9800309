package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.onelog.core.net.PeerIdentity;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the connections of one listener share across loops: the current certificates, and threads
 * for handshakes. Each listener has its own threads, so a storm of devices delays neither a loop
 * nor a handshake between nodes. Thread-safe.
 */
public final class TlsEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsEndpoint.class);
  private static final int P521_FIELD_BITS = 521;
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

  /** Runs the steps of older handshakes first, so that an overloaded node completes some. */
  private record QueuedStep(long handshakeNumber, Runnable action)
      implements Runnable, Comparable<QueuedStep> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(QueuedStep other) {
      return Long.compare(handshakeNumber, other.handshakeNumber);
    }
  }

  private final String listenerName;
  private final TlsSettings settings;
  private final ClusterClock clock;
  private final @Nullable Integer clusterNodeId;
  private final HandshakeMetrics handshakeMetrics;
  private final AtomicLong handshakeCount = new AtomicLong();
  private final CertificateReloader reloader;

  /** The queue holds at most one step per unauthenticated connection. */
  private final ThreadPoolExecutor executor;

  private volatile @Nullable TlsContext context;

  private TlsEndpoint(
      String listenerName,
      TlsSettings settings,
      @Nullable Integer clusterNodeId,
      int threadCount,
      ClusterClock clock,
      MeterRegistry metrics)
      throws IOException {
    this.listenerName = listenerName;
    this.settings = settings;
    this.clock = clock;
    this.clusterNodeId = clusterNodeId;
    this.handshakeMetrics = new HandshakeMetrics(listenerName, metrics);
    this.executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            new DefaultThreadFactory("tls-" + listenerName, true));
    executor.allowCoreThreadTimeOut(true);
    Gauge.builder("onelog.tls.handshakes.queued", executor.getQueue()::size)
        .tag("listener", listenerName)
        .register(metrics);
    this.reloader =
        new CertificateReloader(
            listenerName, clusterNodeId != null, settings, clock, metrics, this::installMaterial);
  }

  /** Reads the files of a listener for devices or clients. */
  public static TlsEndpoint openForClients(
      String listenerName,
      TlsSettings settings,
      int threadCount,
      ClusterClock clock,
      MeterRegistry metrics)
      throws IOException {
    return new TlsEndpoint(listenerName, settings, null, threadCount, clock, metrics);
  }

  /**
   * Reads the files for connections between nodes, in both directions. Only nodes' certificates are
   * accepted. Sessions are not resumed, because whoever has a ticket key can forge any identity.
   */
  public static TlsEndpoint openForCluster(
      int nodeId, TlsSettings settings, ClusterClock clock, MeterRegistry metrics)
      throws IOException {
    return new TlsEndpoint("cluster", settings, nodeId, 1, clock, metrics);
  }

  /** Reads the files, which blocks. */
  public void checkFiles() {
    reloader.checkFiles();
  }

  private void installMaterial(TlsMaterial material, boolean checksIdentity) throws IOException {
    PeerVerifier verifier =
        new PeerVerifier(material, settings.defaultKind(), clusterNodeId != null, clock);
    if (clusterNodeId == null) {
      replaceContext(createContext(material, verifier));
    } else {
      if (checksIdentity) {
        checkOwnCertificate(material, verifier, clusterNodeId);
      }
      TlsContext candidate = createContext(material, verifier);
      try {
        if (checksIdentity) {
          checkOwnHandshake(candidate);
        }
        replaceContext(candidate.retain());
      } finally {
        candidate.release();
      }
    }
  }

  private TlsContext createContext(TlsMaterial material, PeerVerifier verifier) throws IOException {
    boolean isCluster = clusterNodeId != null;
    TlsSettings.ClientCertificates clientCertificates =
        isCluster ? TlsSettings.ClientCertificates.REQUIRED : settings.clientCertificates();
    if (needsJdkProvider(material, clientCertificates)) {
      LOGGER.info("The {} listener uses the JDK's TLS provider", listenerName);
      return new JdkContext(material, clientCertificates, settings.cipherSuites(), verifier);
    }
    TicketKeys ticketKeys = isCluster ? null : new TicketKeys(listenerName, settings, material);
    return new NativeContext(
        material, clientCertificates, settings.cipherSuites(), verifier, ticketKeys, clock);
  }

  /**
   * A server lists its signature schemes before it sees the peer's key, so the files must tell. A
   * node's own key does not count on the cluster port, where the other nodes would still refuse it.
   */
  private boolean needsJdkProvider(
      TlsMaterial material, TlsSettings.ClientCertificates clientCertificates) {
    if (settings.provider() != TlsSettings.Provider.AUTO) {
      return settings.provider() == TlsSettings.Provider.JDK;
    }
    return clientCertificates != TlsSettings.ClientCertificates.NONE
        && (material.authorities().stream().anyMatch(TlsEndpoint::hasP521Key)
            || (clusterNodeId == null && hasP521Key(material.identity().getCertificate())));
  }

  private static boolean hasP521Key(X509Certificate certificate) {
    return certificate.getPublicKey() instanceof ECPublicKey key
        && key.getParams().getCurve().getField().getFieldSize() == P521_FIELD_BITS;
  }

  /**
   * Applies the library's limits on keys and chains. {@link CertificateReloader} checks the dates.
   */
  private void checkOwnHandshake(TlsContext candidate) throws IOException {
    HandshakeFailure failure = SelfHandshake.findFailure(candidate);
    if (failure != null && failure.reason() != HandshakeFailure.Reason.EXPIRED) {
      throw new IOException(
          "other nodes would refuse %s: %s; use a chain below 16 KiB and an RSA, P-256 or P-384 key, or for P-521 set tls.cluster.provider = \"jdk\" on every node"
              .formatted(settings.certificateFile(), failure.detail()));
    }
  }

  /** Applies the checks of a peer, so that a wrong file cannot cut this node off. */
  private void checkOwnCertificate(TlsMaterial material, PeerVerifier verifier, int nodeId)
      throws IOException {
    X509Certificate[] chain = material.identity().chain().toArray(X509Certificate[]::new);
    String prefix = "other nodes would refuse " + settings.certificateFile() + ": ";
    try {
      PeerIdentity identity = verifier.verifyChainIgnoringTime(chain, false).identity();
      if (!identity.isNode(nodeId)) {
        throw new IOException(prefix + "it is for node " + identity.name() + ", not " + nodeId);
      }
      verifier.verifyChainIgnoringTime(chain, true);
    } catch (PeerVerifier.RefusedException e) {
      throw new IOException(prefix + e.getMessage(), e);
    }
  }

  synchronized void replaceContext(TlsContext replacement) {
    if (context != null) {
      context.release();
    }
    context = replacement;
  }

  /** Returns the current context with a reference that the caller must release. */
  synchronized TlsContext acquireContext() {
    return requireNonNull(context).retain();
  }

  PeerVerifier getVerifier() {
    return requireNonNull(context).getVerifier();
  }

  long allocateHandshakeNumber() {
    return handshakeCount.incrementAndGet();
  }

  void executeStep(long handshakeNumber, Runnable action) {
    executor.execute(new QueuedStep(handshakeNumber, action));
  }

  HandshakeMetrics getHandshakeMetrics() {
    return handshakeMetrics;
  }
}
