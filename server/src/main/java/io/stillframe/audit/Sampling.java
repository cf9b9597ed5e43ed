package io.stillframe.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Sample;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Setting;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Steers this node's audit to the spans that the metadata leader wants to compare with a collection, and keeps the hashes
 * until it fetches them. The audit reads no more for that. Whatever is lost or passed over is asked for again.
 */
public final class Sampling {
    /** So that a span which can never be proved does not keep the audit from all others. */
    private static final int OWN_WALK_EVERY_PAGES = 16;

    /** Neighbouring pages share a timestamp and a sample for this long, since each sample has a whole chain opened. */
    private static final Duration SAMPLE_TIME_MAX = Duration.ofMinutes(1);

    private static final int SAMPLE_PAGES_MAX = 64;

    /** Replaces what the node is to hash, and takes the samples that it has made since the last such call. */
    public record Collect(List<Span> wanted, long notBefore) implements Call<Collected> {}

    public record Collected(List<Sample> samples) {}

    private final Cluster cluster;
    /** No more than the wanted spans hold. */
    private final List<Sample> ready = new ArrayList<>();

    private SpanSet wanted = new SpanSet(List.of());
    private @Nullable Sample growing;
    private int pagesInSample;
    private long pages;

    /** The spans after this key go first, so that one which fails again and again holds up no other. */
    private @Nullable Key failedAt;

    Sampling(Cluster cluster) {
        this.cluster = cluster;
        cluster.handle(Collect.class, Role.NODE, call -> completedFuture(collect(call)));
    }

    /** Where the next page is to start, and how far it may go. Null leaves that to the audit. */
    @Nullable
    Span next(Predicate<Key> isLed) {
        List<Span> led =
                wanted.spans().stream().filter(span -> isLed.test(span.start())).toList();

        Optional<Span> onward =
                led.stream().filter(span -> continuesAt(span.start())).findFirst();
        if (onward.isEmpty()) {
            endSample();
        }
        return led.isEmpty() || ++pages % OWN_WALK_EVERY_PAGES == 0
                ? null
                : onward.or(() -> led.stream()
                                .filter(span -> failedAt != null && failedAt.isBefore(span.start()))
                                .findFirst())
                        .orElse(led.getFirst());
    }

    /** The timestamp for the page that starts at the key. */
    long timeFor(Key start, long now) {
        long ageMax = Math.min(
                SAMPLE_TIME_MAX.toNanos(),
                cluster.settings().get(Setting.HISTORY_RETENTION).toNanos() / 4);
        return growing != null && continuesAt(start) && now - growing.asOf() < ageMax ? growing.asOf() : now;
    }

    void add(Sample page) {
        if (growing != null && continuesAt(page.span().start()) && growing.asOf() == page.asOf()) {
            growing = new Sample(
                    growing.span().withEnd(page.span().end()),
                    page.asOf(),
                    growing.hash().plus(page.hash()));
        } else {
            endSample();
            growing = page;
        }
        wanted.remove(page.span());
        if (++pagesInSample == SAMPLE_PAGES_MAX
                || wanted.spans().stream().noneMatch(span -> continuesAt(span.start()))) {
            endSample();
        }
    }

    void passOver(Span span) {
        endSample();
        wanted.remove(span);
        failedAt = span.start();
    }

    private Collected collect(Collect call) {
        if (growing != null && growing.asOf() < call.notBefore()) {
            endSample();
        }
        List<Sample> samples = List.copyOf(ready);
        ready.clear();
        wanted = new SpanSet(call.wanted());
        Stream.concat(samples.stream(), Stream.ofNullable(growing)).forEach(sample -> wanted.remove(sample.span()));
        return new Collected(samples);
    }

    /** The first key follows no span, though it looks like the end of the last. */
    private boolean continuesAt(Key start) {
        return growing != null && !start.isEmpty() && growing.span().end().equals(start);
    }

    private void endSample() {
        if (growing != null) {
            ready.add(growing);
        }
        growing = null;
        pagesInSample = 0;
    }
}
