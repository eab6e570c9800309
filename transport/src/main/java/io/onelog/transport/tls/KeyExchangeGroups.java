package io.onelog.transport.tls;

import java.util.List;

/**
 * Chooses the group of a key exchange. BoringSSL takes the client's first, but has only generic
 * code for P-384 and P-521, which cost many times more. A fixed order on the server would send a
 * HelloRetryRequest to every client whose key share is for another fast group. See
 * journal/2520-tls-handshakes.md.
 */
final class KeyExchangeGroups {
  /** The library's default list changes between its versions. */
  static final List<String> ALL_NAMES =
      List.of("X25519MLKEM768", "X25519", "P-256", "P-384", "P-521");

  /** The IANA codes of the first elements of {@link #ALL_NAMES}, which are the fast groups. */
  private static final List<Integer> FAST_CODES = List.of(0x11EC, 29, 23);

  private static final int POST_QUANTUM_CODE = FAST_CODES.getFirst();

  private KeyExchangeGroups() {}

  /**
   * Returns the groups to enable for one client. It keeps the post-quantum group if the client
   * prefers it, and otherwise avoids a HelloRetryRequest unless all key shares are slow.
   *
   * @param supportedCodes the client's groups, in its order
   * @param keyShareCodes those with a key share; empty in TLS 1.2
   */
  static List<String> selectGroups(List<Integer> supportedCodes, List<Integer> keyShareCodes) {
    int selectedIndex = -1;
    for (int code : supportedCodes) {
      int index = FAST_CODES.indexOf(code);
      if (index < 0 || (code == POST_QUANTUM_CODE && keyShareCodes.isEmpty())) {
        continue;
      }
      if (selectedIndex < 0 && code == POST_QUANTUM_CODE) {
        return ALL_NAMES.subList(0, FAST_CODES.size());
      } else if (keyShareCodes.contains(code)) {
        return List.of(ALL_NAMES.get(index));
      } else if (selectedIndex < 0) {
        selectedIndex = index;
      }
    }
    return selectedIndex < 0 ? ALL_NAMES : List.of(ALL_NAMES.get(selectedIndex));
  }
}
