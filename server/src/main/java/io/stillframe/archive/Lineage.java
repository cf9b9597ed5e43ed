package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.ReadAhead;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.history.Branches;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's versions back with their timestamps, for a span that the cluster itself has lost. */
public final class Lineage {

    private static final ReadAhead READ_AHEAD = new ReadAhead(2 << 20, true);

    private static final Purpose OPENED = Purpose.READING.barring(Standing.OTHER_KEY);

    private final Archive archive;
    private final Keyring keys;
    private final ChainChooser judge;
    private final DataFiles files;

    Lineage(Archive archive, Keyring keys, ChainChooser judge, DataFiles files) {
        this.archive = archive;
        this.keys = keys;
        this.judge = judge;
        this.files = files;
    }

    /**
     * A full and the incrementals up to the newest backup, with every version since the given time if the collection has
     * them, and otherwise as many as it has. It reaches back through no backup that is in doubt. Null if the cluster has
     * no backup here.
     */
    public @Nullable Chain reachingBackTo(String clusterId, long oldest) {
        if (judge.view(Scope.ALL).contents().newestAsOf(clusterId) == 0) {
            return null;
        }
        Chain restored = ofRestore(clusterId);
        Chain longer = judge.chain(Scope.ALL, view -> {
            RestorableTimes opened = view.fitFor(Purpose.REACHING_BACK);
            ChainOutline longest = null;
            long reach = restored.backups().getFirst().firstRestorable();
            for (BackupSummary full : opened.backupsOf(clusterId).reversed().stream()
                    .filter(BackupSummary::startsChain)
                    .toList()) {
                ChainOutline onward = Objects.requireNonNullElse(
                        opened.following(clusterId, full.asOf()), new ChainOutline(List.of(), full.asOf()));
                if (reach <= oldest || onward.asOf() < restored.asOf()) {
                    break;
                }
                if (full.firstRestorable() < reach) {
                    reach = full.firstRestorable();
                    longest = new ChainOutline(
                            Stream.concat(Stream.of(full), onward.backups().stream())
                                    .toList(),
                            onward.asOf());
                }
            }
            return longest;
        });
        return longer == null ? restored : longer;
    }

    /**
     * The chain, if it gives these spans the states that a restore gives them: at its end, and at the time of each full that it
     * passes. Otherwise the restore's own chain, since a full may have been taken because the older backups were wrong.
     */
    public Chain checked(Chain chain, String clusterId, List<Span> spans) {
        Chain restored = archive.states().toSalvage(chain.asOf(), clusterId);
        if (restored.ids().equals(chain.ids())) {
            return chain;
        }
        boolean agrees = agree(() -> chain, () -> restored, restored, spans)
                && fullsPassedBy(chain, clusterId)
                        .allMatch(full -> agree(
                                () -> archive.chain(chain.ids(), full.asOf()),
                                () -> archive.chain(List.of(full.id()), full.asOf()),
                                restored,
                                spans));
        return agrees ? chain : restored;
    }

    private Stream<BackupSummary> fullsPassedBy(Chain chain, String clusterId) {
        long start = chain.backups().getFirst().asOf();
        return judge.view(Scope.since(start)).fitFor(OPENED).backupsOf(clusterId).stream()
                .filter(backup -> backup.startsChain() && start < backup.asOf() && backup.asOf() < chain.asOf());
    }

    /** Whether the older chain can be read, and differs nowhere from what can be read of the newer. */
    private boolean agree(Supplier<Chain> older, Supplier<Chain> newer, Chain restored, List<Span> spans) {
        for (Span span : spans) {
            Fingerprint ofOlder =
                    unlessUnreadable(() -> archive.fingerprint(older.get(), span, Runnable::run), restored, span);
            if (ofOlder == null) {
                return false;
            }
            Fingerprint ofNewer =
                    unlessUnreadable(() -> archive.fingerprint(newer.get(), span, Runnable::run), restored, span);
            if (ofNewer != null && !ofNewer.equals(ofOlder)) {
                return false;
            }
        }
        return true;
    }

    /** Whether some of the spans cannot be read from one of these incrementals that a restore does not need. */
    public boolean hasNeedlessObstacle(Chain incrementals, String clusterId, List<Span> spans) {
        Chain restored = ofRestore(clusterId);
        Set<String> needed = Set.copyOf(restored.ids());
        return incrementals.backups().stream()
                .filter(backup -> !needed.contains(backup.id()))
                .anyMatch(backup -> spans.stream()
                        .anyMatch(span -> unlessUnreadable(() -> readThrough(backup, span), restored, span) == null));
    }

    private Manifest readThrough(Manifest backup, Span span) {
        versions(backup, span).forEachRemaining(_ -> {});
        return backup;
    }

    /** Null if the reading meets damage, or fails both before and after the restore's chain is read, so not for an outage. */
    private <T> @Nullable T unlessUnreadable(Supplier<T> reading, Chain restored, Span span) {
        try {
            return reading.get();
        } catch (ArchiveException failure) {
            if (!failure.mayPass()) {
                return null;
            }
            if (fingerprint(restored, span) == null) {
                throw failure;
            }
        }
        try {
            return reading.get();
        } catch (ArchiveException _) {
            return null;
        }
    }

    /**
     * The incrementals that lead from the first time to the second or beyond. Null if there is a gap, or noted damage that
     * a restore would not meet.
     */
    public @Nullable Chain between(String clusterId, long reached, long least) {
        Chain sound = between(clusterId, reached, least, Purpose.RESTORING);
        if (sound != null) {
            return sound;
        }
        Chain unsound = between(clusterId, reached, least, OPENED);
        if (unsound == null) {
            return null;
        }
        View view = judge.view(Scope.since(reached));
        return ofRestore(clusterId).route().backups().stream().allMatch(backup -> view.isFit(backup, Purpose.RESTORING))
                ? null
                : unsound;
    }

    private @Nullable Chain between(String clusterId, long reached, long least, Purpose purpose) {
        return judge.chain(Scope.since(reached), view -> {
            ChainOutline onward = view.fitFor(purpose).following(clusterId, reached);
            return onward == null || onward.asOf() < least ? null : onward;
        });
    }

    /** The sound incrementals that lead on from the time, as far as they go. */
    public @Nullable Chain following(String clusterId, long reached) {
        return between(clusterId, reached, reached + 1, Purpose.RESTORING);
    }

    /** When the chain's cluster last opened with all keys of another, or 0. */
    public long birthIn(Chain chain, String clusterId) {
        Configuration saved = archive.configurationOf(chain);
        return saved == null ? 0 : new Branches(clusterId, saved.branches()).bornBy(chain.asOf());
    }

    private Chain ofRestore(String clusterId) {
        return archive.states().toSalvage(null, clusterId);
    }

    /** Null if the span's data is damaged. */
    private @Nullable Fingerprint fingerprint(Chain chain, Span span) {
        try {
            return archive.fingerprint(chain, span, Runnable::run);
        } catch (ArchiveException failure) {
            if (failure.mayPass()) {
                throw failure;
            }
            return null;
        }
    }

    /** By key, and then by rising timestamp. */
    public Iterator<Version> versions(Manifest backup, Span span) {
        return backup.borrows()
                ? archive.lentRows(backup, span)
                : new BackupReader(files, backup, span, READ_AHEAD, files.fetcher());
    }

    /** The restores that were running at some time of the chain. */
    public List<RunningRestore> restoresIn(Chain chain) {
        return List.copyOf(chain.backups().stream()
                .flatMap(backup ->
                        backup.restoresRunning().stream().map(note -> note.open(backup.id(), keys.keyOf(backup))))
                .collect(Collectors.toMap(
                        restore -> List.of(restore.window().first(), restore.span()),
                        restore -> restore,
                        (_, later) -> later,
                        LinkedHashMap::new))
                .values());
    }
}
