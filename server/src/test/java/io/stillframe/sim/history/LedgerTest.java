package io.stillframe.sim.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica of two keys, of which a repair has built the first from a full backup as of 25. */
class LedgerTest {
    private static final Key REBUILT = Key.of("a");
    private static final Key KEPT = Key.of("b");

    private final Ledger ledger = new Ledger();
    private final Version replaced = apply(REBUILT, 10);
    private final Version inTheFull = apply(REBUILT, 20);
    private final Version later = apply(REBUILT, 30);
    private final Version keptOld = apply(KEPT, 10);
    private final Version keptNew = apply(KEPT, 20);

    @BeforeEach
    void repair() {
        ledger.startHistory(new Span(REBUILT, KEPT), 25);
    }

    @Test
    void acceptsASpanWhoseHistoryStartsAtItsFull() {
        assertThatCode(() -> check(0, inTheFull, later, keptOld, keptNew)).doesNotThrowAnyException();
        assertThatCode(() -> check(35, later, keptNew)).doesNotThrowAnyException();
    }

    @Test
    void catchesALostRowOfTheFullAndALostLaterWrite() {
        assertThatThrownBy(() -> check(0, later, keptOld, keptNew)).hasMessageContaining("Missing: [a@20=x]");
        assertThatThrownBy(() -> check(0, inTheFull, keptOld, keptNew)).hasMessageContaining("Missing: [a@30=x]");
    }

    @Test
    void catchesLostHistoryOutsideTheSpan() {
        assertThatThrownBy(() -> check(0, inTheFull, later, keptNew)).hasMessageContaining("Missing: [b@10=x]");
    }

    @Test
    void catchesARowThatTheDiscardedSurvivorLeftBehind() {
        assertThatThrownBy(() -> check(0, replaced, inTheFull, later, keptOld, keptNew))
                .hasMessageContaining("Extra: [a@10=x]");
    }

    private void check(long gcThreshold, Version... found) {
        ledger.requireRetained("A replica", List.of(found), Span.ALL, gcThreshold);
    }

    private Version apply(Key key, long timestamp) {
        Version version = new Version(key, timestamp, "x".getBytes(UTF_8));
        ledger.add(version);
        return version;
    }
}
