package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Redis's own commands on keys. */
final class StringCommands {
    private StringCommands() {}

    static RedisOperation get(Arguments arguments) {
        return new RedisOperation.Read(
                List.of(arguments.key()),
                Request.LATEST,
                versions -> Reply.bulk(versions.getFirst().value()));
    }

    static RedisOperation mget(Arguments arguments) {
        return new RedisOperation.Read(
                arguments.remainingKeys(),
                Request.LATEST,
                versions -> new Reply.Array(versions.stream()
                        .map(version -> Reply.bulk(version.value()))
                        .toList()));
    }

    static RedisOperation exists(Arguments arguments, boolean inTransaction) {
        RedisOperation.Count count = new RedisOperation.Count(arguments.remainingKeys());
        return count.keys().size() == 1 && !inTransaction ? count.asRead() : count;
    }

    static RedisOperation set(Arguments arguments) {
        Key key = arguments.key();
        byte[] value = arguments.bytes();
        Step.When when = Step.When.ALWAYS;
        byte[] expected = null;
        boolean returnPrevious = false;
        ExpiryCommands.Choice expiry = new ExpiryCommands.Choice();
        while (arguments.hasMore()) {
            String option = arguments.keyword();
            switch (option) {
                case "NX" -> when = onlyCondition(when, Step.When.IF_ABSENT);
                case "XX" -> when = onlyCondition(when, Step.When.IF_PRESENT);
                case "IFEQ" -> {
                    when = onlyCondition(when, Step.When.IF_EQUAL);
                    if (expected != null) {
                        throw Refusal.syntax();
                    }
                    expected = arguments.bytes();
                }
                case "GET" -> returnPrevious = true;
                case "EX", "PX", "EXAT", "PXAT", "KEEPTTL" -> expiry.take(option, arguments);
                default -> throw Refusal.syntax();
            }
        }
        return new RedisOperation.Change(
                List.of(new Step.Set(key, value, when, expected, returnPrevious, expiry.lifetime(Command.SET))),
                returnPrevious
                        ? StringCommands::firstValue
                        : results -> isDone(results.getFirst()) ? Reply.OK : Reply.NIL);
    }

    static RedisOperation setnx(Arguments arguments) {
        Step step = new Step.Set(arguments.key(), arguments.bytes(), Step.When.IF_ABSENT, null, false);
        return new RedisOperation.Change(List.of(step), StringCommands::countDone);
    }

    static RedisOperation getset(Arguments arguments) {
        Step step = new Step.Set(arguments.key(), arguments.bytes(), Step.When.ALWAYS, null, true);
        return new RedisOperation.Change(List.of(step), StringCommands::firstValue);
    }

    static RedisOperation getdel(Arguments arguments) {
        Step step = new Step.Set(arguments.key(), null, Step.When.IF_PRESENT, null, true);
        return new RedisOperation.Change(List.of(step), StringCommands::firstValue);
    }

    static RedisOperation delifeq(Arguments arguments) {
        Step step = new Step.Set(arguments.key(), null, Step.When.IF_EQUAL, arguments.bytes(), false);
        return new RedisOperation.Change(List.of(step), StringCommands::countDone);
    }

    static RedisOperation append(Arguments arguments) {
        return new RedisOperation.Change(
                List.of(new Step.Append(arguments.key(), arguments.bytes())),
                results -> isDone(results.getFirst())
                        ? incrementReply(results.getFirst())
                        : new Reply.Failure(ErrorCode.TOOLARGE, "the value would be over the limit of 4 MiB"));
    }

    static RedisOperation strlen(Arguments arguments) {
        return new RedisOperation.Inspection(
                arguments.key(), false, (summary, _) -> new Reply.Int(summary == null ? 0 : summary.length()));
    }

    static RedisOperation type(Arguments arguments) {
        return new RedisOperation.Inspection(
                arguments.key(), false, (summary, _) -> new Reply.Status(summary == null ? "none" : "string"));
    }

    static RedisOperation mset(Arguments arguments) {
        return new RedisOperation.Change(puts(Command.MSET, arguments), _ -> Reply.OK);
    }

    static RedisOperation msetnx(Arguments arguments) {
        return new RedisOperation.SetIfAllAbsent(puts(Command.MSETNX, arguments));
    }

    private static List<Step> puts(Command command, Arguments arguments) {
        if (arguments.remaining() % 2 != 0) {
            throw Refusal.arity(command.label());
        }
        List<Step> steps = new ArrayList<>();
        while (arguments.hasMore()) {
            steps.add(Step.put(arguments.key(), arguments.bytes()));
        }
        return steps;
    }

    static RedisOperation del(Arguments arguments) {
        List<Step> steps = arguments.remainingKeys().stream()
                .<Step>map(key -> new Step.Set(key, null, Step.When.IF_PRESENT, null, false))
                .toList();
        return new RedisOperation.Change(steps, StringCommands::countDone);
    }

    static RedisOperation incr(Arguments arguments) {
        return increment(arguments.key(), 1);
    }

    static RedisOperation decr(Arguments arguments) {
        return increment(arguments.key(), -1);
    }

    static RedisOperation incrby(Arguments arguments) {
        return increment(arguments.key(), arguments.integer());
    }

    static RedisOperation decrby(Arguments arguments) {
        Key key = arguments.key();
        long decrement = arguments.integer();
        if (decrement == Long.MIN_VALUE) {
            throw new Refusal(ErrorCode.ERR, "decrement would overflow");
        }
        return increment(key, -decrement);
    }

    static Reply incrementReply(StepResult result) {
        byte[] sum = result.value();
        if (result.status() == StepResult.Status.OVERFLOW) {
            return new Reply.Failure(ErrorCode.ERR, "increment or decrement would overflow");
        }
        if (!isDone(result) || sum == null) {
            return Refusal.notAnInteger().reply();
        }
        return new Reply.Int(Long.parseLong(new String(sum, StandardCharsets.US_ASCII)));
    }

    private static RedisOperation increment(Key key, long delta) {
        return new RedisOperation.Change(
                List.of(new Step.Increment(key, delta)), results -> incrementReply(results.getFirst()));
    }

    private static Step.When onlyCondition(Step.When earlier, Step.When next) {
        if (earlier != Step.When.ALWAYS && earlier != next) {
            throw Refusal.syntax();
        }
        return next;
    }

    static Reply firstValue(List<StepResult> results) {
        return Reply.bulk(results.getFirst().value());
    }

    static Reply countDone(List<StepResult> results) {
        return new Reply.Int(results.stream().filter(StringCommands::isDone).count());
    }

    private static boolean isDone(StepResult result) {
        return result.status() == StepResult.Status.DONE;
    }
}
