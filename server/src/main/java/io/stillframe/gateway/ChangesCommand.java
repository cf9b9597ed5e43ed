package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** {@code SF.CHANGES start end (FROM ts | CURSOR c) [LIMIT n] [BLOCK ms]}. */
final class ChangesCommand {
    private static final int LIMIT_DEFAULT = 1000;

    private ChangesCommand() {}

    static RedisOperation parse(Arguments arguments, FeedPolls polls) {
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
            throw new Refusal(ErrorCode.ERR, "SF.CHANGES needs either FROM or CURSOR, once");
        }
        var poll = polls.prepare(
                new ReadChanges(span, from, cursor, Math.clamp(limit, 1, Integer.MAX_VALUE), false), wait);
        return new RedisOperation.OnSpan(
                span, backend -> poll.apply(backend).thenCompose(page -> reply(backend, page)));
    }

    private static CompletableFuture<Reply> reply(Backend backend, ChangePage page) {
        return page.versions().isEmpty()
                ? completedFuture(pageReply(page))
                : backend.aside(_ -> completedFuture(pageReply(page)));
    }

    private static Reply pageReply(ChangePage page) {
        return Reply.array(
                Reply.bulk(page.cursor().getBytes(US_ASCII)),
                Reply.timestamp(page.resolved()),
                new Reply.Array(
                        page.versions().stream().map(VersionCommands::row).toList()));
    }
}
