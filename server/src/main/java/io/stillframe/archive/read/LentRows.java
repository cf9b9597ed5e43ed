package io.stillframe.archive.read;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.mvcc.VersionView;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lender's live keys, as a borrowed full holds them: stamped with its own time, so that the two clocks need no order. */
final class LentRows implements VersionSource {
    private final VersionSource lent;
    private final long bornAt;

    /** The lender's own view stays as it is, since a version that is declined is judged again by its own time. */
    private final VersionView stamped = new VersionView();

    LentRows(VersionSource lent, long bornAt) {
        this.lent = lent;
        this.bornAt = bornAt;
    }

    @Override
    public @Nullable VersionView peek() {
        return lent.peek();
    }

    @Override
    public VersionView take() {
        return stamp(lent.take());
    }

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        lent.offerTo(version -> taker.test(stamp(version)));
    }

    private VersionView stamp(VersionView version) {
        stamped.setKey(version.data, version.keyAt, version.keyLength);
        stamped.setRest(bornAt, version.valueAt, version.valueLength, version.expires());
        return stamped;
    }
}
