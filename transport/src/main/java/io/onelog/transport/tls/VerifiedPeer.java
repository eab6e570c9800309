package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity;
import java.security.PublicKey;
import java.util.List;

/**
 * A peer's identity, with the conditions under which its connection may stay open.
 *
 * @param notAfterMillis the first expiry in the chain after its verification
 * @param verifiedAtMillis the monotonic time of the verification
 * @param verifiedStepMillis the clock's observed steps at the verification
 * @param authorityKeys the keys that must remain in the CA file
 */
record VerifiedPeer(
    PeerIdentity identity,
    long notAfterMillis,
    long verifiedAtMillis,
    long verifiedStepMillis,
    List<PublicKey> authorityKeys) {}
