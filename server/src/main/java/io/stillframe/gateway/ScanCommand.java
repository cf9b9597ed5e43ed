package io.stillframe.gateway;

import io.stillframe.access.Pass;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.Set;

/** Redis's {@code SCAN}. All pages of one iteration come from the same snapshot. */
final class ScanCommand {
    private static final int COUNT_DEFAULT = 10;
    private static final Set<String> OTHER_TYPES = Set.of("LIST", "SET", "ZSET", "HASH", "STREAM");
    private static final RedisOperation NO_MORE_KEYS =
            new RedisOperation.Answer(Reply.array(Reply.text("0"), Reply.array()));

    private final ScanCursors cursors;

    ScanCommand(long cursorBytesMax) {
        cursors = new ScanCursors(cursorBytesMax);
    }

    RedisOperation parse(Arguments arguments, Pass pass) {
        ScanCursors.Position position = cursors.find(arguments.integerAtLeast(0, "invalid cursor"));
        Glob match = Glob.ANYTHING;
        long count = COUNT_DEFAULT;
        boolean wantsStrings = true;
        while (arguments.hasMore()) {
            switch (arguments.keyword()) {
                case "MATCH" -> match = new Glob(arguments.bytes());
                case "COUNT" -> count = arguments.integer();
                case "TYPE" -> wantsStrings = isStringType(arguments);
                default -> throw Refusal.syntax();
            }
        }
        if (count < 1) {
            throw Refusal.syntax();
        }
        Key prefix = Key.of(match.prefix());
        Span matching = Span.ofPrefix(prefix);
        if (!wantsStrings || prefix.length() > Limits.KEY_BYTES_MAX) {
            return NO_MORE_KEYS;
        }
        requireRights(pass, matching);
        if (!matching.endsAfter(position.resume())) {
            return NO_MORE_KEYS;
        }
        Span span = matching.intersect(Span.ALL.withStart(position.resume()));
        return readPage(span, position.asOf(), (int) Math.min(count, VersionCommands.PAGE_ROWS_MAX), match);
    }

    /** A refusal must not depend on the cursor's key, which the caller may have no right to know. */
    private static void requireRights(Pass pass, Span matching) {
        try {
            pass.admit(Request.Scan.of(matching, Request.LATEST, 1, Direction.FORWARD));
        } catch (StillframeException refusal) {
            throw Refusal.of(refusal);
        }
    }

    private static boolean isStringType(Arguments arguments) {
        String type = arguments.keyword();
        if (!type.equals("STRING") && !OTHER_TYPES.contains(type)) {
            throw new Refusal(ErrorCode.ERR, "unknown type name '" + arguments.previous() + "'");
        }
        return type.equals("STRING");
    }

    private RedisOperation readPage(Span span, long asOf, int limit, Glob match) {
        return new RedisOperation.OnSpan(
                span,
                backend -> backend.scan(span, asOf, limit, Direction.FORWARD).thenApply(page -> {
                    List<Reply> keys = page.rows().stream()
                            .map(row -> row.key().bytes())
                            .filter(match::matches)
                            .map(Reply::bulk)
                            .toList();
                    return Reply.array(Reply.text(Long.toString(cursorAfter(page))), new Reply.Array(keys));
                }));
    }

    private long cursorAfter(ScanPage page) {
        Key resume = page.resume();
        return resume == null ? 0 : cursors.add(new ScanCursors.Position(resume, page.timestamp()));
    }
}
