package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Lifetime;
import java.util.List;

/** The four ways in which Redis's commands give a deadline. */
enum ExpiryOption {
    EX(1000, true),
    PX(1, true),
    EXAT(1000, false),
    PXAT(1, false);

    private static final Lifetime OVER = Lifetime.until(1);

    private final long millisPerUnit;
    private final boolean relative;

    ExpiryOption(long millisPerUnit, boolean relative) {
        this.millisPerUnit = millisPerUnit;
        this.relative = relative;
    }

    boolean isRelative() {
        return relative;
    }

    /** For the commands that take only a positive number. */
    Lifetime positive(byte[] word, Command command) {
        long amount = new Arguments(List.of(word)).integer();
        if (amount <= 0) {
            throw invalid(command);
        }
        return lifetime(amount, command);
    }

    Lifetime lifetime(long amount, Command command) {
        if (amount > Lifetime.MILLIS_MAX / millisPerUnit || amount < Long.MIN_VALUE / millisPerUnit) {
            throw invalid(command);
        }
        if (amount <= 0) {
            return OVER;
        }
        long millis = amount * millisPerUnit;
        return relative
                ? new Lifetime(Lifetime.Kind.MILLIS, millis)
                : Lifetime.until(Lifetime.deadlineAtMillis(millis));
    }

    /** A deadline in this form, rounded as Redis does. */
    long express(long deadline, long now) {
        long millis = Lifetime.epochMillisOf(deadline) - (relative ? Lifetime.epochMillisOf(now) : 0);
        return (Math.max(0, millis) + millisPerUnit / 2) / millisPerUnit;
    }

    private static Refusal invalid(Command command) {
        return new Refusal(ErrorCode.ERR, "invalid expire time in '" + command.label() + "' command");
    }
}
