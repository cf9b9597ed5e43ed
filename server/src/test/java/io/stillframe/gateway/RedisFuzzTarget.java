package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stillframe.net.Connection.Role;
import java.util.ArrayList;
import java.util.List;

/** Any bytes parse the same however they are cut, and each request in them gets one reply that is no internal error. */
public final class RedisFuzzTarget {
    private static final GatewayState STATE = new GatewayState(GatewayLimits.defaults());

    private RedisFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        String text = new String(input, ISO_8859_1);
        assertThat(RequestParserTest.parse(text, 1)).isEqualTo(RequestParserTest.parse(text, Integer.MAX_VALUE));

        RedisSession session = new RedisSession(STATE, Role.WRITE, "fuzz");
        Sequencer scheduler = new Sequencer(new MemoryBackend());
        RequestParserTest.feed(text, Integer.MAX_VALUE, frame -> {
            List<Reply> replies = new ArrayList<>();
            scheduler.submit(session.interpret(frame), replies::add);
            assertThat(replies).hasSize(1);

            ByteBuf out = Unpooled.buffer();
            session.encoder().encode(replies.getFirst(), out);
            assertThat(out.toString(ISO_8859_1)).endsWith("\r\n").doesNotStartWith("-UNKNOWN");
        });
    }
}
