package io.stillframe.archive;

import io.stillframe.archive.Archive.State;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.IncompleteBackups;
import io.stillframe.archive.chain.LostMoments;
import io.stillframe.archive.chain.ProvenPast;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.FileFault;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.KeyRefused;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.RecordedFingerprints;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.Traces;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.FileCheck;
import io.stillframe.archive.verify.SectionCheck;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the states that may reach a user, and refuses the others with the newest time that works. The rules of {@link Archive} apply. */
public final class States {
    /** A note may be out of date, or be about other keys. So much is read to find that out. */
    private static final long RECHECKED_BYTES_MAX = 256 << 20;

    /** A copy of a bucket lacks its newest files. Looking for those of so many backups takes a few round trips. */
    private static final int PROBED_BACKUPS_MAX = 32;

    private static final int PROBED_FILES_MAX = 100_000;

    /** A few requests list so many. */
    private static final int QUICKLY_PROBED_FILES_MAX = 5_000;

    private final Archive archive;
    private final Inventory inventory;
    private final ChainChooser judge;
    private final DataFiles files;
    private final int probedFilesMax;

    States(Archive archive, ChainChooser judge, DataFiles files) {
        this(archive, judge, files, PROBED_FILES_MAX);
    }

    private States(Archive archive, ChainChooser judge, DataFiles files, int probedFilesMax) {
        this.probedFilesMax = probedFilesMax;
        this.archive = archive;
        this.inventory = judge.inventory();
        this.judge = judge;
        this.files = files;
    }

    /**
     * The state at a time or, given none, the newest. If backups of several clusters could give it, one must be named.
     *
     * @param span the keys that will be read
     * @param acceptsIncomplete whether to use backups that may lack keys, or are noted as damaged
     */
    public State toRead(@Nullable Long asOf, @Nullable String clusterId, Span span, boolean acceptsIncomplete) {
        ChainChooser.Chosen chosen = choose(judge.reaching(asOf, clusterId), asOf, clusterId, Set.of());
        return unlessLaterAreLost(asOf, state(chosen, span, acceptsIncomplete));
    }

    /** The same for one to whom a failure halfway is dear. It first looks whether the newest files are there. */
    public State toRestore(@Nullable Long asOf, @Nullable String clusterId, Span span, boolean acceptsIncomplete) {
        return unlessLaterAreLost(asOf, state(chooseWithFiles(asOf, clusterId, span), span, acceptsIncomplete));
    }

    /** The same states, for one who has only seconds to choose. It looks for the files of small backups alone. */
    public States inAHurry() {
        return new States(archive, judge, files, QUICKLY_PROBED_FILES_MAX);
    }

    /**
     * Like {@link #toRestore}, for a drill. It looks for every file of the shortest chain, also outside a sample, and refuses where a
     * restore would go round a missing one.
     */
    public Chain toDrill(@Nullable Long asOf, String clusterId) {
        Chain shortest = archive.chain(asOf, clusterId);
        for (Manifest backup : shortest.withLent()) {
            String fault = faultOf(backup);
            if (fault != null) {
                // Rounds may have been folded since they were chosen.
                if (archive.chain(shortest.asOf(), clusterId).ids().contains(backup.id())) {
                    throw ArchiveException.refused(fault);
                }
                break;
            }
        }
        return unlessLaterAreLost(asOf, toRestore(shortest.asOf(), clusterId, Span.ALL, false))
                .chain();
    }

    /** The cluster's own fingerprint at the chain's time, if it was recorded with a backup. */
    public @Nullable Fingerprint recordedFor(Chain chain) {
        Manifest last = chain.backups().getLast();
        return last.asOf() == chain.asOf()
                ? new RecordedFingerprints(inventory.destination(), inventory.keys()).find(last)
                : null;
    }

    private @Nullable String faultOf(Manifest backup) {
        try {
            return new FileCheck(inventory.destination(), backup.id()).firstFault(files, backup, Span.ALL);
        } catch (FileFault fault) {
            return fault.getMessage();
        }
    }

    /** Where a standby starts: at the newest state that works. It waits for the later ones as it follows. */
    public State toFollow(@Nullable String clusterId, boolean acceptsIncomplete) {
        return toFollow(clusterId, acceptsIncomplete, Set.of());
    }

    /** The same without these backups, whose damage the caller has met. */
    public State toFollow(@Nullable String clusterId, boolean acceptsIncomplete, Set<String> damaged) {
        Set<String> lacking = new HashSet<>(damaged);
        Long asOf = null;
        while (true) {
            try {
                ChainChooser.Chosen chosen = chooseWithFiles(asOf, clusterId, Span.ALL, lacking);
                return state(chosen, Span.ALL, acceptsIncomplete);
            } catch (ArchiveException refusal) {
                if (refusal.mayPass() || refusal instanceof KeyRefused) {
                    throw refusal;
                }
                asOf = fallBack(clusterId, asOf, lacking).orElseThrow(() -> refusal);
            }
        }
    }

    /** For one who has no other source, and goes round the damage that it meets. */
    Chain toSalvage(@Nullable Long asOf, String clusterId) {
        return trusted(choose(judge.reaching(asOf, clusterId), asOf, clusterId, Set.of()), false)
                .chain();
    }

    /** One that a new backup may be built on. Its maker reads all of it, and so meets any damage. */
    State toBuildOn(@Nullable Long asOf, @Nullable String clusterId) {
        return trusted(choose(judge, asOf, clusterId, Set.of()), true);
    }

    /** The first of the last few backups that lacks a file with some of the span, or has one of the wrong size. */
    Optional<String> firstLackingFiles(List<Manifest> backups, Span span) {
        List<String> lacking = new ArrayList<>();
        Parallel<Optional<String>> probes =
                new Parallel<>(inventory.destination().concurrentReads(), found -> found.ifPresent(lacking::add));
        backups.subList(Math.max(0, backups.size() - PROBED_BACKUPS_MAX), backups.size()).stream()
                .filter(backup -> backup.files() <= probedFilesMax)
                .forEach(backup -> probes.submit(() -> Optional.of(backup.id()).filter(_ -> lacksFiles(backup, span))));
        probes.awaitAll();
        return lacking.stream().findFirst();
    }

    private State unlessLaterAreLost(@Nullable Long asked, State state) {
        Chain chain = state.chain();
        if (asked == null) {
            archive.traces()
                    .lossAfter(chain.backups().getFirst().clusterId(), chain.asOf())
                    .ifPresent(loss -> {
                        throw Traces.refusal(loss, chain.asOf());
                    });
        }
        return state;
    }

    private Optional<Long> fallBack(@Nullable String clusterId, @Nullable Long failed, Set<String> lacking) {
        View view = judge.lookingFurther(clusterId).view(Scope.ALL).knowingDamaged(lacking);
        String meant = clusterId != null ? clusterId.strip() : view.heirOfAll();
        List<String> clusters = meant != null
                ? List.of(meant)
                : view.contents().backups().stream()
                        .map(BackupSummary::clusterId)
                        .distinct()
                        .toList();
        return clusters.size() != 1
                ? Optional.empty()
                : view.newestRestorable(clusters.getFirst(), Long.MAX_VALUE).stream()
                        .boxed()
                        .filter(time -> failed == null || time < failed)
                        .findFirst();
    }

    private ChainChooser.Chosen chooseWithFiles(@Nullable Long asOf, @Nullable String clusterId, Span span) {
        return chooseWithFiles(asOf, clusterId, span, new HashSet<>());
    }

    private ChainChooser.Chosen chooseWithFiles(
            @Nullable Long asOf, @Nullable String clusterId, Span span, Set<String> lacking) {
        ChainChooser reaching = judge.reaching(asOf, clusterId);
        while (true) {
            ChainChooser.Chosen chosen = choose(reaching, asOf, clusterId, lacking);
            // Without the oldest backup there is neither a way round, nor another time to name.
            String oldest = chosen.view().contents().backups().getFirst().id();
            Optional<String> found = firstLackingFiles(
                    chosen.chain().withLent().stream()
                            .filter(backup -> !backup.id().equals(oldest))
                            .toList(),
                    span);
            if (found.isEmpty() || !lacking.add(found.get())) {
                return chosen;
            }
        }
    }

    private ChainChooser.Chosen choose(
            ChainChooser among, @Nullable Long asOf, @Nullable String clusterId, Set<String> lacking) {
        inventory.manifests().forget();
        return among.require(
                Scope.ALL, view -> view.knowingDamaged(lacking).route(Purpose.RESTORING, asOf, clusterId, false));
    }

    private State state(ChainChooser.Chosen chosen, Span span, boolean acceptsIncomplete) {
        List<BackupSummary> links = chosen.chain().route().withLent();
        for (int link = 0; link < links.size() && !acceptsIncomplete; link++) {
            if (chosen.view().has(links.get(link), Standing.DAMAGED_DATA)) {
                recheck(chosen, chosen.chain().withLent().get(link), span);
            }
        }
        return trusted(chosen, acceptsIncomplete);
    }

    /** Refuses a state that earlier releases may have saved wrongly. */
    private State trusted(ChainChooser.Chosen chosen, boolean acceptsIncomplete) {
        Chain chain = chosen.chain();
        IncompleteBackups incomplete = chosen.view().incomplete();
        if (!acceptsIncomplete) {
            incomplete.requireNoneIn(chain);
            LostMoments.requireNoneAt(chain, inventory.keys());
        }
        if (new RestorableTimes(chosen.view().withConfirmedPast(chain.asOf())).isUnproven(chain.route())
                && !archive.liveKeys(chain, Span.ALL).hasNext()) {
            throw ProvenPast.refusalOfEmpty(chain.route());
        }
        return new State(chain, incomplete.firstIn(chain).isPresent());
    }

    private void recheck(ChainChooser.Chosen chosen, Manifest backup, Span span) {
        String fault;
        try {
            fault = new FileCheck(inventory.destination(), backup.id()).firstFault(files, backup, span);
            if (fault == null
                    && new SectionCheck(inventory.manifests(), files, backup).passes(span, RECHECKED_BYTES_MAX)) {
                return;
            }
        } catch (ArchiveException failure) {
            if (failure.mayPass()) {
                throw failure;
            }
            fault = failure.getMessage();
        }
        Chain chain = chosen.chain();
        throw ArchiveException.refused("the state at " + RestorableTimes.describe(chain.asOf())
                + " needs a damaged backup. " + chosen.view().adviceUpTo(chain.asOf(), chain.route()) + ". "
                + (fault != null
                        ? fault
                        : DamageNotes.describe(backup.id()) + ". To try it all the same, add --accept-incomplete"));
    }

    /** A failure that may pass tells nothing, and the load waits it out. */
    private boolean lacksFiles(Manifest backup, Span span) {
        try {
            return new FileCheck(inventory.destination(), backup.id()).firstFault(files, backup, span) != null;
        } catch (ArchiveException failure) {
            return !failure.mayPass();
        }
    }
}
