package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.environment.Knob;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this node could not load for an online restore, because of a file in the collection. It narrows them down to that
 * file's, names them in {@code status}, and has another replica try later, since an operator may put the file back.
 */
final class DamagedSpans {
    private static final Knob PAUSE = Knob.time("pause before damaged keys are tried again", Duration.ofSeconds(10));

    /** The next node has named them by then. */
    private static final Duration STILL_NAMED = Duration.ofSeconds(3);

    /** Beyond this a whole backup is probably gone, and its files would only be counted. */
    private static final int NARROWED_MAX = 256;

    private static final int NAMED_MAX = 4;

    private record Damage(Span span, String reason) {}

    private final Cluster cluster;
    private final Deque<Damage> damages = new ArrayDeque<>();
    private volatile List<String> warnings = List.of();

    DamagedSpans(Cluster cluster) {
        this.cluster = cluster;
        cluster.reportWarnings(() -> warnings);
    }

    @Nullable
    String waitingFor() {
        return damages.isEmpty()
                ? null
                : "a sound file for the keys " + damages.getLast().span() + ": "
                        + damages.getLast().reason();
    }

    /** Takes an extent that a lane could not go on with. {@code sections} cuts a span where its files end. */
    void add(
            Assignment assignment,
            Extent extent,
            String reason,
            Function<Span, CompletableFuture<List<Span>>> sections) {
        List<Span> whole = List.of(extent.span());
        (damages.size() < NARROWED_MAX ? sections.apply(extent.span()) : completedFuture(whole))
                .exceptionally(_ -> whole)
                .thenAccept(parts -> {
                    if (parts.size() == 1) {
                        setAside(assignment, extent, reason);
                    } else if (!assignment.isStopped()) {
                        parts.forEach(part -> assignment.share(Extent.of(part)));
                    }
                });
    }

    private void setAside(Assignment assignment, Extent extent, String reason) {
        Duration pause = cluster.tuning().durationOf(PAUSE);
        damages.add(new Damage(extent.span(), reason));
        describe();
        cluster.loop().schedule(pause, () -> assignment.refuse(extent));
        cluster.loop().schedule(pause.plus(STILL_NAMED), () -> {
            damages.remove();
            describe();
        });
    }

    private void describe() {
        List<String> named = new ArrayList<>();
        damages.reversed().stream()
                .distinct()
                .limit(NAMED_MAX + 1)
                .forEach(damage -> named.add(
                        named.size() == NAMED_MAX
                                ? "cannot restore further keys either"
                                : "cannot restore the keys " + damage.span() + ", which stay closed: "
                                        + damage.reason()));
        warnings = List.copyOf(named);
    }
}
