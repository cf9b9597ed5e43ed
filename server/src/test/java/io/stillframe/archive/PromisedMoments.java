package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What one place has been promised, worked out from what happened and not from any backup. A moment is owed until some pruning has
 * had the right to take it.
 */
final class PromisedMoments {
    /** Beyond the difference between the clusters' clocks, and the seconds that writes take. */
    private static final long SLACK_SECONDS = 3_600;

    /** @param days 0 keeps all */
    record Terms(int days, int months) {
        boolean cover(Terms other) {
            return days == 0 || (other.days > 0 && days >= other.days && months >= other.months);
        }
    }

    /**
     * The end of a backup.
     *
     * @param turn how many changes of owner came before it
     * @param ranSeconds for how long the clusters of its history had run by then
     */
    record Moment(
            String id, String cluster, long asOf, boolean isFull, int turn, long ranSeconds, List<Version> contents) {
        YearMonth month() {
            return YearMonth.from(Instant.EPOCH.plusNanos(asOf).atZone(ZoneOffset.UTC));
        }
    }

    private final List<Moment> owed = new ArrayList<>();
    private final NavigableMap<YearMonth, Moment> newestFulls = new TreeMap<>();

    void add(Moment moment) {
        owed.add(moment);
        if (moment.isFull()) {
            newestFulls.merge(moment.month(), moment, (one, other) -> one.asOf() > other.asOf() ? one : other);
        }
    }

    List<Moment> owed() {
        return owed;
    }

    void onPruning(Terms terms, long ranSeconds, Predicate<Moment> isExempt) {
        List<Moment> monthly =
                newestFulls.reversed().values().stream().limit(terms.months()).toList();
        owed.removeIf(moment -> terms.days() > 0
                && ranSeconds - moment.ranSeconds()
                        > Duration.ofDays(terms.days()).toSeconds() - SLACK_SECONDS
                && !monthly.contains(moment)
                && !isExempt.test(moment));
    }

    /** It has its own idea of a chain. */
    void requireAllIn(List<BackupSummary> oldestFirst, String place) {
        for (Moment moment : owed) {
            assertThat(reaches(oldestFirst, moment.cluster(), moment.asOf()))
                    .as("whether the %s has the moment of %s", place, moment.id())
                    .isTrue();
        }
    }

    private static boolean reaches(List<BackupSummary> oldestFirst, String cluster, long asOf) {
        long reached = -1;
        for (BackupSummary backup : oldestFirst) {
            if (!backup.clusterId().equals(cluster)) {
                continue;
            }
            boolean extendsChain = backup.startsChain()
                    ? backup.asOf() <= asOf
                            && (!backup.borrows()
                                    || reaches(
                                            oldestFirst,
                                            backup.loan().lender(),
                                            backup.loan().asOf()))
                    : backup.from() <= reached;
            reached = extendsChain ? backup.asOf() : reached;
        }
        return reached >= asOf;
    }
}
