package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
  @Test
  void resumesReadingIfTheLastChunkArrivesWhileTheBufferIsFull() {
    EmbeddedChannel connection = new EmbeddedChannel();
    RequestBody body = new RequestBody(connection, /* needsContinue= */ false);
    body.addPart(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[1 << 20])));
    assertThat(connection.config().isAutoRead()).isFalse();

    body.addPart(LastHttpContent.EMPTY_LAST_CONTENT);

    assertThat(connection.config().isAutoRead()).isTrue();
  }
}
