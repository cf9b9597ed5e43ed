package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import java.time.Duration;

/** {@code SF.CHANGES start end (FROM ts | CURSOR c) [LIMIT n] [BLOCK ms]}. */
final class ChangesCommand {
    private static final int LIMIT_DEFAULT = 1000;

    private ChangesCommand() {}

    static RedisOperation parse(Arguments arguments) {
        Span span = new Span(arguments.bound(), arguments.bound());
        int starts = 0;
        long from = 0;
        String cursor = null;
        long limit = LIMIT_DEFAULT;
        Duration wait = Duration.ZERO;
        while (arguments.hasMore()) {
            switch (arguments.keyword()) {
                case "FROM" -> {
                    from = arguments.integerAtLeast(0, "FROM takes a timestamp, such as one from SF.NOW");
                    starts++;
                }
                case "CURSOR" -> {
                    cursor = new String(arguments.bytes(), US_ASCII);
                    starts++;
                }
                case "LIMIT" -> limit = arguments.integerAtLeast(1, "LIMIT must be a positive integer");
                case "BLOCK" -> {
                    long millis = arguments.integerAtLeast(0, "BLOCK takes milliseconds, or 0 for no limit");
                    wait = Duration.ofMillis(millis == 0 ? Long.MAX_VALUE : millis);
                }
                default -> throw Refusal.syntax();
            }
        }
        if (starts != 1) {
            throw new Refusal("ERR SF.CHANGES needs either FROM or CURSOR, once");
        }
        return read(new ReadChanges(span, from, cursor, Math.clamp(limit, 1, Integer.MAX_VALUE), false), wait);
    }

    private static RedisOperation read(ReadChanges call, Duration wait) {
        return new RedisOperation.OnSpan(
                call.span(),
                backend -> backend.aside(other -> other.changes(call, wait).thenApply(ChangesCommand::pageReply)));
    }

    private static Reply pageReply(ChangePage page) {
        return Reply.array(
                Reply.bulk(page.cursor().getBytes(US_ASCII)),
                Reply.timestamp(page.resolved()),
                new Reply.Array(
                        page.versions().stream().map(VersionCommands::row).toList()));
    }
}
