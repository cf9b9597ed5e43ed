package io.stillframe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValidationTest {
    private static final Key KEY = Key.of("{a}k");

    @Test
    void aWriteAcrossGroupsHasLowerLimits() {
        assertThat(Validation.check(deleting("{a}1", "{a}2", "{a}"))).isPositive();
        assertThat(Validation.check(deleting("plain", "plain"))).isPositive();
        List<Step> most = IntStream.range(0, Limits.TRANSACTION_KEYS_MAX)
                .mapToObj(i -> Step.put(Key.of("k" + i), new byte[1000]))
                .toList();
        assertThat(Validation.check(of(most))).isPositive();
        assertThat(refusalOf(new Write(List.of(new Condition.HasVersion(KEY, 0)), most, false)))
                .isEqualTo(ErrorCode.TOOLARGE);
        assertThat(refusalOf(of(List.of(most.getFirst(), Step.put(KEY, new byte[Limits.TRANSACTION_BYTES_MAX])))))
                .isEqualTo(ErrorCode.TOOLARGE);
    }

    @Test
    void anAnchorIsOneOfItsWritesKeys() {
        assertThat(Validation.check(deleting("one", "two").withAnchor(Key.of("two"))))
                .isPositive();
        assertThat(refusalOf(deleting("one", "two").withAnchor(KEY))).isEqualTo(ErrorCode.ERR);
    }

    @Test
    void limitsAreInclusive() {
        Step largest = Step.put(Key.of(new byte[Limits.KEY_BYTES_MAX]), new byte[Limits.VALUE_BYTES_MAX]);

        assertThat(Validation.check(of(Collections.nCopies(3, largest)))).isPositive();
        assertThat(refusalOf(of(Collections.nCopies(4, largest)))).isEqualTo(ErrorCode.TOOLARGE);
        assertThat(refusalOf(of(List.of(Step.put(KEY, new byte[Limits.VALUE_BYTES_MAX + 1])))))
                .isEqualTo(ErrorCode.TOOLARGE);
        assertThat(refusalOf(of(List.of(Step.delete(largest.key().next()))))).isEqualTo(ErrorCode.TOOLARGE);
    }

    @Test
    void aScanMayResumeAfterTheLongestKey() {
        Key resume = Key.of(new byte[Limits.KEY_BYTES_MAX]).next();

        assertThat(Validation.check(new Request.Scan(Span.ALL.withStart(resume), 1, 1, 0)))
                .isPositive();
    }

    @Test
    void senselessRequestsAreRefused() {
        Version row = new Version(KEY, 0, new byte[0]);
        Stream<Request> senseless = Stream.of(
                new Request.Get(List.of(), 0),
                new Request.Get(List.of(Key.EMPTY), 0),
                new Request.Get(List.of(KEY), -1),
                new Request.Scan(new Span(KEY.next(), KEY), 1, 1, 0),
                new Request.Scan(Span.ALL, 1, 0, 0),
                new Request.Attempt(1, 1, 1, 1, 1, new long[0], of(List.of())),
                new Request.Fence(Request.NO_JOB, Span.ALL),
                new Request.Load(1, List.of()),
                new Request.Load(1, List.of(row, row)));

        assertThat(senseless.map(request -> refusalOf(request))).containsOnly(ErrorCode.ERR);
    }

    private static Write deleting(String... keys) {
        return of(Stream.of(keys).map(Key::of).map(Step::delete).toList());
    }

    private static Write of(List<Step> steps) {
        return new Write(List.of(), steps, false);
    }

    private static ErrorCode refusalOf(Write write) {
        return refusalOf(new Request.Attempt(1, 1, 1, 1, 1, new long[0], write));
    }

    private static ErrorCode refusalOf(Request request) {
        return catchThrowableOfType(StillframeException.class, () -> Validation.check(request))
                .code();
    }
}
