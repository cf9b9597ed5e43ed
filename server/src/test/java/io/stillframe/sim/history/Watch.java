package io.stillframe.sim.history;

import io.stillframe.protocol.Key;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A Redis {@code WATCH} of one key. Its own answer says nothing, but that of its transaction tells where it lies. */
public final class Watch {
    private final Key key;
    private final Start start;
    private final Ledger ledger;
    private long place;

    /** It makes a version that no other write could. */
    @Nullable
    WriteCall transactionThatRan;

    Watch(Key key, Start start, Ledger ledger) {
        this.key = key;
        this.start = start;
        this.ledger = ledger;
    }

    /** If the transaction ran, the watch came after the key's last version before that. */
    long place(long floor) {
        long ranAt = transactionThatRan == null
                ? 0
                : WriteCheck.firstFit(transactionThatRan, 0, ledger).orElse(0);
        place = Math.max(floor, ledger.at(key, ranAt - 1).timestamp());
        return place;
    }

    /** As the manual says, the watch of a key without a value also ends with the retention. */
    long placeRefused(WriteCall transaction, long floor, long endNanos, Duration retention) {
        if (!ledger.at(key, place).isLive() && endNanos - start.nanos >= retention.toNanos()) {
            return floor;
        }
        Long change = ledger.nextChange(key, place);
        if (change == null) {
            throw new AssertionError("A transaction did not run, though " + key + " was unchanged: " + transaction);
        }
        return Math.max(floor, change);
    }
}
