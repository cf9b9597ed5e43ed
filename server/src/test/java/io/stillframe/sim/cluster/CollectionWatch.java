package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks at a collection at every change of its log or its manifests. Whatever is listed can be restored at that very instant, and
 * gives the ledger's state. No plain file is written once it has a key.
 */
final class CollectionWatch {
    /** The footer's flag, counted from the end of a file. */
    private static final int ENCRYPTED_FLAG_FROM_END = 6;

    /** A job that began after {@code before} and had ended by {@code after}. */
    record Replacement(long before, long after) {}

    private record Restored(String id, long moment, List<Version> state) {}

    private final World world;
    private final Simulator simulator;
    private final MemoryDestination files;
    private final Archive listing;
    private final List<Restored> restored = new ArrayList<>();
    private final Set<String> checked = new HashSet<>();
    private final Set<String> filesSeen = new HashSet<>();
    private long newestRound;

    CollectionWatch(World world) {
        this.world = world;
        simulator = world.simulator();
        files = world.scheduleDestination().withoutFaults();
        listing = new Archive(files, null);
    }

    /** Call it before and after each call to the destination. */
    void onCall(Operation operation, String name) {
        try {
            if (operation == Operation.PUT && files.files().containsKey(name) && filesSeen.add(name)) {
                requireEncryptedIfKeyed(name);
            } else if (changesBackups(operation, name)) {
                look();
            }
        } catch (AssertionError | ArchiveException fault) {
            simulator.fail("The collection is wrong at " + operation + " " + name + ": " + fault.getMessage(), fault);
        }
    }

    /** An entry's copy changes nothing. */
    static boolean changesBackups(Operation operation, String name) {
        return operation != Operation.READ
                && (name.endsWith(Layout.MANIFEST_SUFFIX)
                        || (operation == Operation.PUT_IF_ABSENT && name.matches(Layout.LOG + "/[\\d.]+")));
    }

    long newestRound() {
        return newestRound;
    }

    Archive withPresentKey() {
        return KeyFiles.open(files);
    }

    /** In place of {@link #judge}, where the history knows of every restore. */
    void tellHistory() {
        restored.forEach(chain -> world.history()
                .backedUp("The chain through " + chain.id(), chain.state(), Selection.stateAt(chain.moment())));
    }

    void judge(List<Replacement> replacements) {
        for (Restored chain : restored) {
            String what = "The chain through " + chain.id();
            for (Span span : Keyspace.CLIENT_SPANS) {
                world.ledger()
                        .requireExactly(what, within(span, chain.state()), span, Selection.stateAt(chain.moment()));
            }
            assertThat(within(Keyspace.RESTORED, chain.state()))
                    .as("%s at %d, in the keys that are replaced", what, chain.moment())
                    .isIn(allowedAt(chain.moment(), replacements));
        }
        assertThat(withPresentKey().verify(null, Runnable::run).problems()).isEmpty();
    }

    /** The keys are as before a replacement until its last write, and as after it once it has ended. */
    private List<List<Version>> allowedAt(long moment, List<Replacement> replacements) {
        for (Replacement job : replacements) {
            if (job.before() < moment && moment < job.after()) {
                boolean writesLater = !world.ledger()
                        .select(Keyspace.RESTORED, Selection.changes(moment, job.after()))
                        .isEmpty();
                return writesLater
                        ? List.of(replacedKeysAt(job.before()))
                        : List.of(replacedKeysAt(job.before()), replacedKeysAt(moment));
            }
        }
        return List.of(replacedKeysAt(moment));
    }

    private List<Version> replacedKeysAt(long moment) {
        return world.ledger().select(Keyspace.RESTORED, Selection.stateAt(moment));
    }

    private static List<Version> within(Span span, List<Version> versions) {
        return versions.stream().filter(version -> span.contains(version.key())).toList();
    }

    private void look() {
        Contents contents = listing.contents();
        assertThat(contents.warnings()).isEmpty();
        List<Period> periods = contents.restorable();
        for (BackupSummary backup : contents.backups()) {
            assertThat(periods)
                    .as("the periods, of which one must hold the end of %s", backup.id())
                    .anyMatch(period -> period.from() <= backup.asOf() && backup.asOf() <= period.to());
            if (checked.add(backup.id())) {
                restore(contents, backup, backup.asOf());
                long earlier = simulator.random().nextLong(backup.firstRestorable(), backup.asOf() + 1);
                if (periods.stream()
                        .anyMatch(period -> period.clusterId().equals(backup.clusterId())
                                && period.from() <= earlier
                                && earlier <= period.to())) {
                    restore(contents, backup, earlier);
                }
                if (RoundId.isRound(backup.id())) {
                    simulator.count("rounds checked");
                    newestRound = Math.max(newestRound, backup.asOf());
                }
            }
        }
    }

    /** As an operator would: with the key, unless the moment is from before the first encrypted full. */
    private void restore(Contents contents, BackupSummary backup, long moment) {
        boolean encrypted = contents.backups().stream()
                .anyMatch(full -> full.startsChain() && full.keyId() != null && full.firstRestorable() <= moment);
        Archive archive = encrypted ? withPresentKey() : new Archive(files, null);
        List<Version> state = new ArrayList<>();
        // A successor writes here too, and an operator must then name the cluster.
        boolean shared =
                contents.backups().stream().anyMatch(other -> !other.clusterId().equals(backup.clusterId()));
        archive.liveKeys(archive.chain(moment, shared ? backup.clusterId() : null), Span.ALL)
                .forEachRemaining(state::add);
        restored.add(new Restored(backup.id(), moment, state));
    }

    private void requireEncryptedIfKeyed(String name) {
        byte[] content = files.files().get(name);
        if (name.matches(".*\\.(data|catalog|pieces)") && KeyFiles.of(files) != null) {
            assertThat(content[content.length - ENCRYPTED_FLAG_FROM_END])
                    .as("whether it is encrypted")
                    .isOne();
        }
    }
}
