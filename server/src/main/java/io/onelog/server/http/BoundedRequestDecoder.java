package io.onelog.server.http;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/**
 * Also limits the number of header fields, since a short field takes far more memory than bytes.
 */
final class BoundedRequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEADER_COUNT = 200;

  private int headerCount;

  BoundedRequestDecoder(int maxHeaderBytes) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(maxHeaderBytes)
            .setMaxHeaderSize(maxHeaderBytes));
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " header fields");
    }
    return super.splitHeaderName(line, start, length);
  }
}
