package io.stillframe.range.state;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.range.hold.Access;
import java.util.List;
import java.util.stream.Stream;

/** The numbers under which an enum's constants are stored, whatever their order in the source. Add new ones last. */
final class StoredNumbers<E extends Enum<E>> {
    static final StoredNumbers<Step.When> WHENS = new StoredNumbers<>(
            List.of(Step.When.ALWAYS, Step.When.IF_ABSENT, Step.When.IF_PRESENT, Step.When.IF_EQUAL));

    static final StoredNumbers<StepResult.Status> STATUSES = new StoredNumbers<>(List.of(
            StepResult.Status.DONE,
            StepResult.Status.SKIPPED,
            StepResult.Status.NOT_AN_INTEGER,
            StepResult.Status.OVERFLOW,
            StepResult.Status.TOO_LONG));

    static final StoredNumbers<Lifetime.Kind> LIFETIMES = new StoredNumbers<>(
            List.of(Lifetime.Kind.UNLIMITED, Lifetime.Kind.KEPT, Lifetime.Kind.MILLIS, Lifetime.Kind.UNTIL));

    static final StoredNumbers<Step.Expire.Only> EXPIRE_GUARDS = new StoredNumbers<>(List.of(
            Step.Expire.Only.ALWAYS,
            Step.Expire.Only.IF_UNLIMITED,
            Step.Expire.Only.IF_LIMITED,
            Step.Expire.Only.IF_LATER,
            Step.Expire.Only.IF_SOONER,
            Step.Expire.Only.IF_LIMITED_AND_SOONER));

    static final StoredNumbers<Access> ACCESSES = new StoredNumbers<>(List.of(Access.READ, Access.ADD, Access.WRITE));
    static final StoredNumbers<Trust> TRUSTS =
            new StoredNumbers<>(List.of(Trust.TRUSTED, Trust.DISPUTED, Trust.DIFFERS, Trust.OVERTAKEN));

    static final StoredNumbers<ErrorCode> ERROR_CODES = new StoredNumbers<>(List.of(
            ErrorCode.ERR,
            ErrorCode.CROSSGROUP,
            ErrorCode.TOOLARGE,
            ErrorCode.TOOOLD,
            ErrorCode.UNAVAILABLE,
            ErrorCode.OVERLOADED,
            ErrorCode.UNKNOWN,
            ErrorCode.NOPERM,
            ErrorCode.FUTURE,
            ErrorCode.RESTORING,
            ErrorCode.NOT_HERE,
            ErrorCode.ISSUED_TOO_LONG_AGO));

    private final List<E> constants;
    private final int[] byOrdinal;

    private StoredNumbers(List<E> constants) {
        this.constants = constants;
        this.byOrdinal = Stream.of(constants.getFirst().getDeclaringClass().getEnumConstants())
                .mapToInt(constants::indexOf)
                .toArray();
    }

    @SuppressWarnings("EnumOrdinal") // It only indexes a table in memory.
    int numberOf(E constant) {
        int number = byOrdinal[constant.ordinal()];
        check(number >= 0, "every constant that is stored has a number");
        return number;
    }

    E constantOf(int number) {
        if (number >= constants.size()) {
            throw ByteReader.malformed("unknown constant " + number);
        }
        return constants.get(number);
    }
}
