package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Step.Expire.Only;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Redis's commands on deadlines. */
final class ExpiryCommands {
    private static final Set<String> GUARDS = Set.of("NX", "XX", "GT", "LT");
    private static final Reply NO_KEY = new Reply.Int(-2);
    private static final Reply NO_DEADLINE = new Reply.Int(-1);

    /** The one option on expiry that a command may have. As in Redis, it may be repeated, and its number is checked last. */
    static final class Choice {
        private @Nullable String keyword;
        private byte[] amount = {};

        void take(String option, Arguments arguments) {
            if (keyword != null && !keyword.equals(option)) {
                throw Refusal.syntax();
            }
            keyword = option;
            if (!option.equals("KEEPTTL") && !option.equals("PERSIST")) {
                amount = arguments.bytes();
            }
        }

        Lifetime lifetime(Command command) {
            return switch (keyword) {
                case null -> Lifetime.UNLIMITED;
                case "PERSIST" -> Lifetime.UNLIMITED;
                case "KEEPTTL" -> Lifetime.KEPT;
                default -> ExpiryOption.valueOf(keyword).positive(amount, command);
            };
        }
    }

    private ExpiryCommands() {}

    static RedisOperation setex(Command command, ExpiryOption form, Arguments arguments) {
        Key key = arguments.key();
        Lifetime lifetime = form.positive(arguments.bytes(), command);
        return new RedisOperation.Change(List.of(Step.put(key, arguments.bytes(), lifetime)), _ -> Reply.OK);
    }

    static RedisOperation getex(Arguments arguments) {
        if (arguments.remaining() == 1) {
            return StringCommands.get(arguments);
        }
        Key key = arguments.key();
        Choice choice = new Choice();
        while (arguments.hasMore()) {
            String option = arguments.keyword();
            switch (option) {
                case "EX", "PX", "EXAT", "PXAT", "PERSIST" -> choice.take(option, arguments);
                default -> throw Refusal.syntax();
            }
        }
        return new RedisOperation.Change(
                List.of(new Step.Read(key), Step.expire(key, choice.lifetime(Command.GETEX))),
                StringCommands::firstValue);
    }

    static RedisOperation expire(Command command, ExpiryOption form, Arguments arguments) {
        Key key = arguments.key();
        Arguments amount = new Arguments(List.of(arguments.bytes()));
        Only only = guardIn(arguments);
        Lifetime lifetime = form.lifetime(amount.integer(), command);
        boolean ifSooner = only == Only.IF_SOONER || only == Only.IF_LIMITED_AND_SOONER;
        Step step = new Step.Expire(key, ifSooner ? toEndOfMillisecond(lifetime) : lifetime, only);
        return new RedisOperation.Change(List.of(step), StringCommands::countDone);
    }

    /**
     * Redis compares whole milliseconds, and ranges compare nanoseconds. Only a millisecond's last nanosecond is earlier than
     * no deadline that Redis shows as the same.
     */
    private static Lifetime toEndOfMillisecond(Lifetime lifetime) {
        return lifetime.kind() == Lifetime.Kind.UNTIL
                ? Lifetime.until(Lifetime.deadlineAtMillis(Lifetime.epochMillisOf(lifetime.amount()) + 1) - 1)
                : lifetime;
    }

    static RedisOperation persist(Arguments arguments) {
        return new RedisOperation.Change(
                List.of(Step.expire(arguments.key(), Lifetime.UNLIMITED)), StringCommands::countDone);
    }

    static RedisOperation deadline(ExpiryOption form, Arguments arguments) {
        return new RedisOperation.Inspection(arguments.key(), form.isRelative(), (summary, now) -> {
            if (summary == null) {
                return NO_KEY;
            }
            Lifetime lifetime = summary.lifetime();
            return lifetime.isUnlimited() ? NO_DEADLINE : new Reply.Int(form.express(lifetime.deadlineFrom(now), now));
        });
    }

    private static Only guardIn(Arguments arguments) {
        Set<String> given = new HashSet<>();
        while (arguments.hasMore()) {
            given.add(arguments.keyword());
            if (!GUARDS.containsAll(given)) {
                throw new Refusal(ErrorCode.ERR, "Unsupported option " + arguments.previous());
            }
        }
        if (given.contains("NX")) {
            if (given.size() > 1) {
                throw new Refusal(ErrorCode.ERR, "NX and XX, GT or LT options at the same time are not compatible");
            }
            return Only.IF_UNLIMITED;
        }
        if (given.contains("GT")) {
            if (given.contains("LT")) {
                throw new Refusal(ErrorCode.ERR, "GT and LT options at the same time are not compatible");
            }
            return Only.IF_LATER;
        }
        if (given.contains("LT")) {
            return given.contains("XX") ? Only.IF_LIMITED_AND_SOONER : Only.IF_SOONER;
        }
        return given.contains("XX") ? Only.IF_LIMITED : Only.ALWAYS;
    }
}
