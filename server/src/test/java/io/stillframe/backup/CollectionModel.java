package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.cluster.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares a collection with what the clients of its clusters were told. */
final class CollectionModel {
    static final int PLAIN = -1;

    /** The two clusters' clocks differ by less. */
    private static final Duration SKEW = Duration.ofSeconds(1);

    private final Simulator simulator;
    private final MemoryDestination files;
    private final Duration keep;
    private final Map<String, Acknowledged> writesByCluster = new HashMap<>();
    private final Set<String> checked = new HashSet<>();
    /** The unproved merged fulls whose times could also be restored without any such one, at the last look. */
    private Set<String> withWayBack = Set.of();

    private List<Period> listedBefore = List.of();

    CollectionModel(Simulator simulator, MemoryDestination files, Duration keep) {
        this.simulator = simulator;
        this.files = files;
        this.keep = keep;
    }

    void add(String clusterId, Acknowledged writes) {
        writesByCluster.put(clusterId, writes);
    }

    Acknowledged writesOf(String clusterId) {
        return writesByCluster.get(clusterId);
    }

    Contents contents() {
        return new Archive(files, null).contents();
    }

    List<Period> restorable() {
        return contents().restorable();
    }

    boolean isOwnedBy(String clusterId) {
        Identity identity = identity();
        return identity != null && identity.owner().equals(clusterId);
    }

    int presentKey() {
        Identity identity = identity();
        return IntStream.range(0, KeyFiles.COUNT)
                .filter(number -> identity != null && key(number).id().equals(identity.keyId()))
                .findFirst()
                .orElse(PLAIN);
    }

    /** Makes it a mixed collection, as version 0.6.0 could. */
    void giveFirstKey() {
        MixedCollections.giveFirstKey(files, KeyFiles.path(0));
    }

    Archive withPresentKey() {
        return withPresentKey(files);
    }

    Archive withPresentKey(MemoryDestination share) {
        return new Archive(share, presentKey() == PLAIN ? null : key(presentKey()));
    }

    /** As an operator would choose: the key, unless the moment is covered only by plain backups. */
    boolean opensWithKey(String clusterId, long moment) {
        List<BackupSummary> encrypted = contents().backups().stream()
                .filter(backup -> backup.keyId() != null)
                .toList();
        return covers(new Contents(encrypted, contents().damaged(), Set.of()).restorable(), clusterId, moment, moment);
    }

    void onDeletion() {
        withWayBack = Set.of();
        listedBefore = List.of();
    }

    /** Every listed backup restores exactly, and no moment has gone that is within the time to keep. */
    void look(long now) {
        Contents contents = contents();
        assertThat(contents.warnings()).isEmpty();
        List<Period> periods = contents.restorable();
        for (BackupSummary backup : contents.backups()) {
            assertThat(covers(periods, backup.clusterId(), backup.asOf(), backup.asOf()))
                    .as("whether %s is within %s", backup.id(), periods)
                    .isTrue();
            if (checked.add(backup.id())) {
                check(backup.clusterId(), backup.asOf());
                if (MergeId.isMerged(backup.id())) {
                    checkMerged(backup);
                }
            }
        }
        listedBefore.forEach(period -> requireCovered(period.clusterId(), period.from(), period.to(), now));
        listedBefore = periods;
        requireWaysBack(contents.backups(), now - keep.minus(SKEW).toNanos());
    }

    /** Whether it was merged, and has no proof. */
    boolean isUnproved(BackupSummary backup) {
        return MergeId.isMerged(backup.id()) && !files.files().containsKey(Layout.proofOf(backup.id()));
    }

    /** Nothing is pruned on the word of an unproved merge. Only a later full that can be trusted takes its way back. */
    private void requireWaysBack(List<BackupSummary> backups, long prunedUpTo) {
        List<BackupSummary> trusted =
                backups.stream().filter(backup -> !isUnproved(backup)).toList();
        List<Period> periods = new Contents(trusted, new TreeMap<>(), Set.of()).restorable();
        Set<String> now = new HashSet<>();
        for (BackupSummary merged : backups.stream().filter(this::isUnproved).toList()) {
            if (covers(periods, merged.clusterId(), merged.asOf(), merged.asOf())) {
                now.add(merged.id());
            } else if (withWayBack.contains(merged.id())) {
                assertThat(trusted)
                        .as("what is left beside the unproved %s", merged.id())
                        .anyMatch(full -> full.startsChain()
                                && full.clusterId().equals(merged.clusterId())
                                && full.asOf() >= merged.asOf()
                                && full.asOf() <= prunedUpTo);
            }
        }
        withWayBack = now;
    }

    private void checkMerged(BackupSummary full) {
        Archive archive = full.encrypted() ? withPresentKey() : new Archive(files, null);
        assertThat(archive.dump(full.id()))
                .toIterable()
                .as(full.id())
                .containsExactlyElementsOf(writesOf(full.clusterId()).stateAt(full.asOf()));
        simulator.count("merged fulls");
    }

    /** Only the part that pruning must keep. */
    void requireCovered(String clusterId, long from, long to, long now) {
        long first =
                keep.isZero() ? from : Math.max(from, now - keep.minus(SKEW).toNanos());
        List<Period> periods = restorable();
        assertThat(first > to || covers(periods, clusterId, first, to))
                .as("whether %d to %d of %s is within %s", first, to, clusterId, periods)
                .isTrue();
    }

    /** The state changes only at a write, so these are all the moments that differ. */
    void checkEveryMoment() {
        for (Period period : restorable()) {
            check(period.clusterId(), period.from());
            check(period.clusterId(), period.to());
            for (Version write : writesOf(period.clusterId()).changes(period.from(), period.to())) {
                check(period.clusterId(), write.timestamp());
            }
        }
        assertThat(withPresentKey().verify(null, Runnable::run).problems()).isEmpty();
    }

    static boolean covers(List<Period> periods, String clusterId, long from, long to) {
        return periods.stream()
                .anyMatch(period -> period.clusterId().equals(clusterId) && period.from() <= from && to <= period.to());
    }

    private void check(String clusterId, long moment) {
        Archive archive = opensWithKey(clusterId, moment) ? withPresentKey() : new Archive(files, null);
        List<Version> state = new ArrayList<>();
        archive.liveKeys(archive.chain(moment, clusterId), Span.ALL).forEachRemaining(state::add);
        assertThat(state)
                .as("the state of %s at %d", clusterId, moment)
                .isEqualTo(writesOf(clusterId).stateAt(moment));
        simulator.count("moments restored");
    }

    private @Nullable Identity identity() {
        return new CollectionLog(files).identity();
    }

    private static EncryptionKey key(int number) {
        return EncryptionKey.read(Path.of(KeyFiles.path(number)));
    }
}
