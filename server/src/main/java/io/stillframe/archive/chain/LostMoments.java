package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** The moments inside a repair's window. A later backup has only what the repair left of them, which was never the cluster's state. */
public final class LostMoments {
    private LostMoments() {}

    public static void requireNoneAt(Chain chain, Keyring keys) {
        Manifest last = chain.backups().getLast();
        Configuration saved = chain.asOf() < last.asOf() ? Configuration.in(last, keys.keyOf(last)) : null;
        for (Window lost : saved == null ? List.<Window>of() : saved.lost()) {
            if (lost.contains(chain.asOf())) {
                throw ArchiveException.refused(
                        "`range repair` could not bring back the state of %s in some keys. Choose a time up to %d or after %d or, to take what is left of it, add --accept-incomplete"
                                .formatted(RestorableTimes.describe(chain.asOf()), lost.first() - 1, lost.last()));
            }
        }
    }

    /** The periods that are refused for the windows of which each cluster's newest backup tells. Those are sealed under the key. */
    public static List<Period> among(RestorableTimes fit, Function<BackupSummary, List<Window>> windowsOf) {
        List<Period> refused = new ArrayList<>();
        Set<String> clusters = new HashSet<>();
        for (BackupSummary newest : fit.all().reversed()) {
            if (clusters.add(newest.clusterId())) {
                windowsOf.apply(newest).forEach(lost -> addRefused(lost, fit, newest, windowsOf, refused));
            }
        }
        return refused;
    }

    private static void addRefused(
            Window lost,
            RestorableTimes fit,
            BackupSummary newest,
            Function<BackupSummary, List<Window>> windowsOf,
            List<Period> refused) {
        // The answer changes only where a backup begins or ends.
        NavigableSet<Long> ends = new TreeSet<>(Set.of(lost.last()));
        fit.all()
                .forEach(
                        backup -> ends.addAll(List.of(backup.firstRestorable() - 1, backup.asOf() - 1, backup.asOf())));
        long first = lost.first();
        for (long last : ends.subSet(first, true, lost.last(), true)) {
            ChainOutline chain = fit.lineOf(newest).chainTo(last);
            BackupSummary holder = chain == null ? null : chain.backups().getLast();
            if (holder != null
                    && last < holder.asOf()
                    && windowsOf.apply(holder).stream().anyMatch(window -> window.contains(last))) {
                refused.add(new Period(first, last, newest.clusterId()));
            }
            first = last + 1;
        }
    }
}
