package io.onelog.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.onelog.server.http.ApiException.Code;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Refuses the requests that a web page of another origin can make an operator's browser send.
 *
 * <p>A browser labels them with {@code Origin} or {@code Sec-Fetch-Site}. After DNS rebinding the
 * page and the node share an origin, but {@code Host} holds the page's domain name. A listener
 * without authentication therefore answers only to names that a page cannot control. With
 * authentication such a page has no credentials, so any name is accepted.
 */
final class CrossSiteGuard {
  private static final Pattern ADDRESS_LITERAL =
      Pattern.compile("[0-9]{1,3}(\\.[0-9]{1,3}){3}|\\[[0-9a-f:.]+]");

  private final boolean isAnonymous;
  private final String advertisedHost;

  CrossSiteGuard(boolean isAnonymous, String advertisedHost) {
    this.isAnonymous = isAnonymous;
    this.advertisedHost = advertisedHost;
  }

  void checkRequest(HttpHeaders headers) {
    String host = headers.get("Host");
    if (isAnonymous && host != null && !isOwnHost(host)) {
      throw new ApiException(
          Code.FORBIDDEN,
          "without authentication, Host must be localhost, an IP address or the host of"
              + " http.advertise");
    }
    String site = headers.get("Sec-Fetch-Site");
    String origin = headers.get("Origin");
    // Sec-Fetch-Site comes first because it stays correct behind a proxy that rewrites Host.
    boolean isSameOrigin =
        site != null
            ? site.equals("same-origin") || site.equals("none")
            : origin == null
                || origin.equalsIgnoreCase("http://" + host)
                || origin.equalsIgnoreCase("https://" + host);
    if (!isSameOrigin) {
      throw new ApiException(Code.FORBIDDEN, "cross-site requests are refused");
    }
  }

  private boolean isOwnHost(String hostHeader) {
    String name = hostHeader.toLowerCase(Locale.ROOT).replaceFirst(":[0-9]*$", "");
    return name.equals("localhost")
        || name.equalsIgnoreCase(advertisedHost)
        || ADDRESS_LITERAL.matcher(name).matches();
  }
}
