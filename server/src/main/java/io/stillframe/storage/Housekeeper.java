package io.stillframe.storage;

import io.stillframe.protocol.Span;
import java.time.Duration;

/** Now and then, gives the space of what was merged, folded or cleared back to the file system, even when idle. */
final class Housekeeper {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    /** A compaction rewrites whole files, which is not worth it to free less than this. */
    private static final long RECLAIMED_BYTES_MIN = 1 << 20;

    private final Engine engine;
    private final Segments segments;
    private final Front front;
    private final Maintenance maintenance;
    private final FreezePolicy policy;
    private final ScanDemand scans;
    private final Background background;

    Housekeeper(
            Engine engine,
            Segments segments,
            Front front,
            Maintenance maintenance,
            FreezePolicy policy,
            ScanDemand scans,
            Background background) {
        this.engine = engine;
        this.segments = segments;
        this.front = front;
        this.maintenance = maintenance;
        this.policy = policy;
        this.scans = scans;
        this.background = background;
    }

    void start() {
        background.tidyAfter(PERIOD, this::tidy);
    }

    private void tidy() {
        scans.endPeriod(PERIOD.toSeconds());
        front.freezeIf(Recent::changesSpans);
        Maintenance.Garbage garbage = maintenance.takeGarbage();
        if (!garbage.segments().isEmpty() || !garbage.clearedSpans().isEmpty()) {
            engine.flush();
            garbage.segments().forEach(segments::delete);
            garbage.clearedSpans().forEach(this::reclaim);
        }
        try (Layers layers = front.pin()) {
            policy.setStoreBytes(new SpanSizes(engine, layers).estimateBytes(Span.ALL));
        }
        start();
    }

    private void reclaim(Span span) {
        if (engine.estimateBytes(Table.BASE, Rows.bounds(span)) >= RECLAIMED_BYTES_MIN) {
            engine.compact(Table.BASE, Rows.bounds(span));
        }
    }
}
