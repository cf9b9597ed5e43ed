package io.stillframe.gateway;

import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The {@code SF.} commands, which take and return timestamps. */
final class VersionCommands {
    /** A page may always be shorter than asked, so a larger limit is lowered to this. */
    static final int PAGE_ROWS_MAX = 100_000;

    private static final int PAGE_ROWS_DEFAULT = 1000;

    private VersionCommands() {}

    static RedisOperation put(Arguments arguments) {
        return writeOne(Step.put(arguments.key(), arguments.bytes()), arguments);
    }

    static RedisOperation del(Arguments arguments) {
        return writeOne(Step.delete(arguments.key()), arguments);
    }

    static RedisOperation txn(Arguments arguments) {
        List<Condition> conditions = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        OptionalLong deadline = OptionalLong.empty();
        while (arguments.hasMore()) {
            switch (arguments.keyword()) {
                case "DEADLINE" -> {
                    if (deadline.isPresent() || !steps.isEmpty()) {
                        throw new Refusal(ErrorCode.ERR, "DEADLINE may come once, before the first PUT, DEL or INCRBY");
                    }
                    deadline = OptionalLong.of(arguments.integerAtLeast(
                            1, "DEADLINE takes a timestamp, such as SF.NOW plus some nanoseconds"));
                }
                case "IFVERSION" -> {
                    if (!steps.isEmpty()) {
                        throw new Refusal(
                                ErrorCode.ERR, "every IFVERSION must come before the first PUT, DEL or INCRBY");
                    }
                    conditions.add(hasVersion(arguments.key(), arguments));
                }
                case "IFATLEAST" -> {
                    if (!steps.isEmpty()) {
                        throw new Refusal(
                                ErrorCode.ERR, "every IFATLEAST must come before the first PUT, DEL or INCRBY");
                    }
                    conditions.add(new Condition.AtLeast(arguments.key(), arguments.integer()));
                }
                case "PUT" -> steps.add(Step.put(arguments.key(), arguments.bytes(), lifetime(arguments)));
                case "DEL" -> steps.add(Step.delete(arguments.key()));
                case "INCRBY" -> steps.add(new Step.Increment(arguments.key(), arguments.integer()));
                default -> throw Refusal.syntax();
            }
        }
        if (steps.isEmpty()) {
            throw new Refusal(ErrorCode.ERR, "SF.TXN needs at least one PUT, DEL or INCRBY");
        }
        Write write = new Write(conditions, steps, false, deadline.orElse(Write.NO_DEADLINE));
        return new RedisOperation.Commit(write, written -> txnReply(steps, written));
    }

    static RedisOperation get(Arguments arguments) {
        Key key = arguments.key();
        long asOf = hasLastOption("ASOF", arguments) ? asOf(arguments) : Request.LATEST;
        return new RedisOperation.Read(List.of(key), asOf, versions -> {
            Version version = versions.getFirst();
            return version.isLive() ? new Reply.Array(itemsOf(version)) : Reply.NIL_ARRAY;
        });
    }

    static RedisOperation scan(Arguments arguments) {
        Span span = new Span(arguments.bound(), arguments.bound());
        long asOf = Request.LATEST;
        long limit = PAGE_ROWS_DEFAULT;
        Direction direction = Direction.FORWARD;
        while (arguments.hasMore()) {
            switch (arguments.keyword()) {
                case "ASOF" -> asOf = asOf(arguments);
                case "LIMIT" -> limit = arguments.integerAtLeast(1, "LIMIT must be a positive integer");
                case "REVERSE" -> direction = Direction.REVERSE;
                default -> throw Refusal.syntax();
            }
        }
        return scanPage(span, asOf, (int) Math.min(limit, PAGE_ROWS_MAX), direction);
    }

    static RedisOperation now() {
        return new RedisOperation.OnSpan(Span.ALL, backend -> backend.now().thenApply(Reply::timestamp));
    }

    /** A version as scans and feeds give it. */
    static Reply row(Version version) {
        List<Reply> items = itemsOf(version);
        items.addFirst(Reply.bulk(version.key().bytes()));
        return new Reply.Array(items);
    }

    /** An expiry makes no version, so whoever keeps a copy of one must have its deadline. */
    private static List<Reply> itemsOf(Version version) {
        List<Reply> items = new ArrayList<>(4);
        items.add(Reply.bulk(version.value()));
        items.add(Reply.timestamp(version.timestamp()));
        if (version.hasDeadline()) {
            items.add(Reply.timestamp(version.expires()));
        }
        return items;
    }

    private static RedisOperation scanPage(Span span, long asOf, int limit, Direction direction) {
        return new RedisOperation.OnSpan(
                span, backend -> backend.scan(span, asOf, limit, direction).thenApply(VersionCommands::pageReply));
    }

    private static RedisOperation writeOne(Step step, Arguments arguments) {
        List<Condition> conditions =
                hasLastOption("IFVERSION", arguments) ? List.of(hasVersion(step.key(), arguments)) : List.of();
        return new RedisOperation.Commit(
                new Write(conditions, List.of(step), false),
                written -> written.applied() ? Reply.timestamp(written.timestamp()) : Reply.NIL);
    }

    /** Takes the option's name if it is there, which leaves exactly its value. */
    private static boolean hasLastOption(String name, Arguments arguments) {
        if (arguments.remaining() == 2 && arguments.keyword().equals(name)) {
            return true;
        }
        arguments.requireEnd();
        return false;
    }

    private static Lifetime lifetime(Arguments arguments) {
        return arguments.takeIf("PX")
                ? ExpiryOption.PX.positive(arguments.bytes(), Command.SF_TXN)
                : Lifetime.UNLIMITED;
    }

    private static Condition hasVersion(Key key, Arguments arguments) {
        return new Condition.HasVersion(
                key, arguments.integerAtLeast(0, "IFVERSION takes a timestamp, or 0 for an absent key"));
    }

    private static long asOf(Arguments arguments) {
        return arguments.integerAtLeast(1, "ASOF takes a timestamp, which is a positive integer");
    }

    private static Reply txnReply(List<Step> steps, Response.Written written) {
        if (!written.applied()) {
            return Reply.NIL_ARRAY;
        }
        List<Reply> items = new ArrayList<>();
        items.add(Reply.timestamp(written.timestamp()));
        for (int i = 0; i < steps.size(); i++) {
            if (steps.get(i) instanceof Step.Increment) {
                items.add(StringCommands.incrementReply(written.results().get(i)));
            }
        }
        return new Reply.Array(items);
    }

    private static Reply pageReply(ScanPage page) {
        Key resume = page.resume();
        List<Reply> rows = page.rows().stream().map(VersionCommands::row).toList();
        return Reply.array(
                Reply.timestamp(page.timestamp()),
                resume == null ? Reply.NIL : Reply.bulk(resume.bytes()),
                new Reply.Array(rows));
    }
}
