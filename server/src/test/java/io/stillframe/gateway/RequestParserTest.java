package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stillframe.net.Connection.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RequestParserTest {
    private static final String[] FRAGMENTS = {
        "*",
        "$",
        "\r\n",
        "\r",
        "\n",
        "-",
        "0",
        "1",
        "2",
        "3",
        "-1",
        "99999999999",
        "4194305",
        " ",
        "\"",
        "'",
        "\\",
        "\\x4",
        "*1\r\n",
        "*2\r\n",
        "$1\r\n",
        "$0\r\n\r\n",
        "$3\r\nGET\r\n",
        "a",
        "\u00ff",
        "\0"
    };
    private static final String[] WORDS = ("a {g}a {g}b 0 1 -1 3 9223372036854775807 -9223372036854775808 NX XX GET "
                    + "IFEQ ASOF LIMIT IFVERSION PUT DEL INCRBY MATCH COUNT TYPE * [ [^a-  \\ SETNAME SETINFO AUTH INFO")
            .split(" ", -1);

    @Test
    void requestsSurviveBeingCutAnywhere() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            StringBuilder input = new StringBuilder();
            List<String> expected = new ArrayList<>();
            for (int request = 0; request < 5; request++) {
                String[] words = new String[1 + random.nextInt(4)];
                Arrays.setAll(words, _ -> garbage(random, 6));
                input.append(RawClient.encode(words));
                expected.add(String.join("|", words));
            }
            assertThat(parse(input.toString(), 1 + random.nextInt(20))).isEqualTo(expected);
        }
    }

    @Test
    void garbageParsesTheSameWholeOrByteByByte() {
        Random random = new Random(2);
        for (int round = 0; round < 100_000; round++) {
            String input = garbage(random, 20);
            assertThat(parse(input, 1)).as(input).isEqualTo(parse(input, Integer.MAX_VALUE));
        }
    }

    @Test
    void anyWordsGetAReplyThatIsNotAnInternalError() {
        Random random = new Random(3);
        RedisSession session = new RedisSession(new GatewayState(GatewayLimits.defaults()), Role.WRITE, "test");
        Sequencer scheduler = new Sequencer(new MemoryBackend());
        for (int round = 0; round < 100_000; round++) {
            String[] words = new String[1 + random.nextInt(6)];
            Arrays.setAll(words, _ -> WORDS[random.nextInt(WORDS.length)]);
            words[0] = Command.values()[random.nextInt(Command.values().length)].label();
            ByteBuf out = Unpooled.buffer();
            feed(
                    RawClient.encode(words),
                    Integer.MAX_VALUE,
                    frame -> scheduler.submit(
                            session.interpret(frame), reply -> session.encoder().encode(reply, out)));
            assertThat(out.toString(ISO_8859_1))
                    .as(String.join(" ", words))
                    .endsWith("\r\n")
                    .doesNotStartWith("-UNKNOWN");
        }
    }

    @Test
    void announcingALargeRequestAllocatesNothing() {
        RequestParser parser = new RequestParser(_ -> null);
        assertThat(parser.next(buffer("*1000000\r\n$4194304\r\nabc"))).isNull();
        assertThat(parser.heldBytes()).isLessThan(100);
    }

    @Test
    void whenMemoryIsShortLargeRequestsAreSkippedAndSmallOnesRead() {
        RequestParser parser = new RequestParser(_ -> Refusal.outOfMemory());
        ByteBuf in = buffer(RawClient.encode("SET", "a", "x".repeat(100_000)) + RawClient.encode("GET", "a"));
        assertThat(describe(parser.next(in))).startsWith("OVERLOADED");
        assertThat(describe(parser.next(in))).isEqualTo("GET|a");
    }

    @Test
    void brokenFramingIsNamed() {
        assertThat(parse("*x\r\n", 1)).containsExactly("invalid multibulk length");
        assertThat(parse("*1\r\n:1\r\n", 1)).containsExactly("expected '$', got ':'");
        assertThat(parse("*1\r\n$-1\r\n", 1)).containsExactly("invalid bulk length");
        assertThat(parse("*1\r\n$536870913\r\n", 1)).containsExactly("invalid bulk length");
        assertThat(parse("*1\r\n$1\r\nab\r\n", 1)).containsExactly("invalid CRLF in request");
        assertThat(parse("GET \"a\r\n", 1)).containsExactly("unbalanced quotes in request");
        assertThat(parse("x".repeat(70_000), 1000)).containsExactly("too big inline request");
        assertThat(parse("\r\n*0\r\n*-1\r\nPING\n", 1)).containsExactly("PING");
    }

    private static String garbage(Random random, int fragmentsMax) {
        return random.ints(random.nextInt(fragmentsMax), 0, FRAGMENTS.length)
                .mapToObj(index -> FRAGMENTS[index])
                .collect(Collectors.joining());
    }

    static List<String> parse(String input, int pieceBytes) {
        List<String> frames = new ArrayList<>();
        feed(input, pieceBytes, frame -> frames.add(describe(frame)));
        return frames;
    }

    static void feed(String input, int pieceBytes, Consumer<Frame> frames) {
        RequestParser parser = new RequestParser(_ -> null);
        ByteBuf all = buffer(input);
        while (all.isReadable()) {
            ByteBuf piece = all.readSlice(Math.min(pieceBytes, all.readableBytes()));
            for (Frame frame = parser.next(piece); frame != null; frame = parser.next(piece)) {
                frames.accept(frame);
                if (frame instanceof Frame.Malformed) {
                    return;
                }
            }
        }
    }

    private static String describe(Frame frame) {
        return switch (frame) {
            case Frame.Words request ->
                request.words().stream()
                        .map(word -> new String(word, ISO_8859_1))
                        .collect(Collectors.joining("|"));
            case Frame.Skipped skipped -> skipped.refusal().getMessage();
            case Frame.Malformed malformed -> malformed.problem();
        };
    }

    private static ByteBuf buffer(String bytes) {
        return Unpooled.wrappedBuffer(bytes.getBytes(ISO_8859_1));
    }
}
