package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.ReadBack;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BoundedExecutor;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Descent;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.Tenure;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Retention;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second collection. A backup's files go first and are read back, then its manifest, and then the copy's own log lists
 * it, if it has a chain there. So the copy can restore all that it lists, wherever this stops. It only reads the source.
 *
 * <p>It works in bounded steps and never waits, so its caller sets the pace. One thread at a time may use it, and any
 * number of copiers may serve one copy. See journal/second-copy.md.
 */
public final class Copier {
    /** Each is held whole, so a step's size bounds the memory. */
    private static final int FILES_AT_ONCE = 16;

    /** After so many backups a step ends, and the next looks for newer ones. */
    private static final int BACKUPS_PER_STEP = 32;

    /** Proofs, notes and readers' holds change without an entry in a log, and are looked at so often. */
    private static final Duration UPKEEP_PERIOD = Duration.ofMinutes(1);

    /** A backup that has failed lets the others go first for so long. */
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(3);

    private static final Duration DAMAGE_PAUSE = Duration.ofMinutes(10);

    /** A fingerprint follows its backup at once, so later than this many it is looked for only beside fulls. */
    private static final int RECENT_BACKUPS = 16;

    private static final Purpose COPYING =
            Purpose.INHERITING.barring(Standing.LEAVING).tolerating(Standing.LENDER_LOST);

    /**
     * What a step did, and where it left the copy.
     *
     * @param asOf the copy's newest moment, or 0
     * @param lacking how many backups it has yet to get
     * @param listed the ids of the backups that it added
     * @param bytes that it wrote
     * @param more whether another step has work to do now
     * @param problems what the copy lacks or keeps until somebody mends it
     */
    public record Progress(
            long asOf,
            int lacking,
            List<String> listed,
            long bytes,
            boolean more,
            List<String> problems,
            List<Delegation> delegations) {}

    /**
     * Work on a large backup, which the caller shares out and then reports to {@link #onDelegationEnded}. Each span needs a
     * {@link Transfer}, or only a {@link ReadBack} in the copy.
     */
    public record Delegation(String id, boolean onlyReadBack, List<Span> spans) {}

    private record Setback(ArchiveException failure, long at) {}

    /** Both collections at one time, and what follows from that. */
    private record Reading(
            long sourceNumber,
            MissingBackups plan,
            Set<String> pinned,
            String clusterId,
            Set<String> predecessors,
            List<Tenure> spared,
            List<String> problems) {}

    private final Archive source;
    private final Archive copy;
    private final CopyRetention retention;
    private final Executor executor;
    private final CopyIdentity identity;
    private final CopyNotes notes;
    private final CopyUpkeep upkeep;
    private final Delegations delegations;
    /** The backups whose delegations have succeeded. */
    private final Set<String> copiedByOthers = new HashSet<>();

    private final Map<String, Transfer> transfers = new HashMap<>();
    private final Map<String, Setback> setbacks = new TreeMap<>();

    private @Nullable Reading last;
    private @Nullable Long upkeepAt;
    private boolean deleting;
    private @Nullable String whyNotDeleted;
    private long bytesCopied;

    /**
     * Both must have been opened with the same key.
     *
     * @param helpers how many machines share its delegations. With 0 it gives none, and does all itself
     */
    public Copier(Archive source, Archive copy, CopyRetention retention, int helpers) {
        this.source = source;
        this.copy = copy;
        this.retention = retention;
        executor =
                new BoundedExecutor(task -> copy.destination().concurrentReads().execute(task), FILES_AT_ONCE);
        identity = new CopyIdentity(source.inventory(), copy.inventory());
        notes = new CopyNotes(source, copy);
        delegations = new Delegations(helpers);
        upkeep = new CopyUpkeep(copy, executor, delegations);
    }

    /** Makes the copy where there is nothing, and refuses any place but that and a copy of this source. It may be repeated. */
    public void begin(RandomGenerator random) {
        identity.begin(random);
    }

    /**
     * Copies about this many bytes, and at least a file. After a failure another step may follow.
     *
     * @param ago gives the time that is surely so long ago
     * @param announce is given the ids that the retention is about to delete, and may throw to keep them
     */
    public Progress step(long bytes, ToLongFunction<Duration> ago, Consumer<List<String>> announce) {
        long now = ago.applyAsLong(Duration.ZERO);
        boolean upkeepDue = upkeepAt == null || hasPassed(UPKEEP_PERIOD, upkeepAt, now);
        boolean retryDue = setbacks.values()
                .removeIf(setback ->
                        hasPassed(setback.failure().mayPass() ? OUTAGE_PAUSE : DAMAGE_PAUSE, setback.at(), now));
        Reading before = last;
        last = null;
        Reading reading = before == null
                        || upkeepDue
                        || retryDue
                        || before.sourceNumber() != source.inventory().log().newestNumber()
                ? read(ago, upkeepDue)
                : before;
        if (upkeepDue) {
            upkeep.sweep(source);
            upkeepAt = now;
            deleting = true;
        }

        long bytesBefore = bytesCopied;
        List<String> listed = new ArrayList<>();
        boolean stale = !copySome(reading, bytes, now, listed);
        boolean lacksMore = stale || next(reading.plan()).isPresent();
        // A pin may be waiting for its backup, and needs more than that one.
        if (deleting
                && !stale
                && reading.plan().wanted().stream()
                        .noneMatch(b -> reading.pinned().contains(b.id()))) {
            deleteSome(
                    retention
                            .of(reading.clusterId(), reading.plan().newest(), ago)
                            .after(reading.predecessors())
                            .sparing(reading.spared()),
                    bytes,
                    announce);
        } else {
            deleting &= lacksMore;
        }
        last = stale ? null : reading;

        List<String> problems = new ArrayList<>(reading.problems());
        setbacks.forEach(
                (id, setback) -> problems.add(notCopied(id, setback.failure().getMessage())));
        Stream.concat(upkeep.obstacles(), Stream.ofNullable(whyNotDeleted))
                .forEach(why -> problems.add("could not delete the copy's old backups: " + why));
        return new Progress(
                reading.plan().newest(),
                reading.plan().wanted().size(),
                listed,
                bytesCopied - bytesBefore,
                lacksMore || deleting,
                problems,
                delegations.takeFresh());
    }

    public void onDelegationEnded(Delegation delegation, @Nullable ArchiveException failure, long now) {
        delegations.onEnded(delegation);
        last = null;
        if (delegation.onlyReadBack()) {
            upkeep.onReadBack(delegation.id(), failure, now);
            deleting = true;
        } else if (failure == null) {
            copiedByOthers.add(delegation.id());
        } else {
            setbacks.put(delegation.id(), new Setback(failure, now));
        }
    }

    private Reading read(ToLongFunction<Duration> ago, boolean thorough) {
        identity.catchUp(source.inventory().head(), copy.inventory().head());
        View from = viewOf(source, thorough);
        // After the log, so that no backup in it arrives before a note that it needs.
        notes.copyNotesOfHistory();
        View to = viewOf(copy, thorough);
        Identity owner = CopyIdentity.requireCopy(to.snapshot().entry().identity());
        Identity original = from.snapshot().entry().identity();
        if (original == null || !original.asCopy().equals(owner)) {
            throw new ArchiveException("the source's owner or key is just changing, or it has vanished", true, null);
        }
        Set<String> listedThere = from.snapshot().ids();
        setbacks.keySet().retainAll(listedThere);

        List<BackupSummary> held = to.fitFor(Purpose.INHERITING).all();
        Set<String> heldIds = held.stream().map(BackupSummary::id).collect(Collectors.toSet());
        upkeep.keepOnly(heldIds);
        Set<String> pinned = source.deletions().pins().ids(from.snapshot());
        notes.copyPins(pinned, heldIds::contains);
        if (thorough) {
            copyProofs(held.stream()
                    .filter(backup -> listedThere.contains(backup.id()))
                    .toList());
        }

        Map<String, String> unfit = new TreeMap<>(from.damaged());
        List<BackupSummary> offered = new ArrayList<>();
        for (BackupSummary backup : from.fitFor(COPYING).all()) {
            Setback setback = setbacks.get(backup.id());
            if (!source.inventory().keys().forChecking(backup).opens(backup)) {
                unfit.put(backup.id(), "it is encrypted with key " + backup.keyId() + ". Give that key");
            } else if (setback == null || setback.failure().mayPass()) {
                offered.add(backup);
            }
        }
        unfit.keySet().removeAll(heldIds);
        Set<String> predecessors = new HashSet<>();
        List<Tenure> spared = new ArrayList<>();
        List<Tenure> tenures = retention.keepNanos() == 0
                ? List.of()
                : new Descent(from, owner.cluster()).endedTenures().toList();
        for (Tenure ended : tenures) {
            if (source.deletions().hasDroppedWrites(ended, from)
                    || copy.deletions().hasDroppedWrites(ended, to)) {
                spared.add(ended);
            } else if (!ended.clusterId().equals(owner.cluster())) {
                predecessors.add(ended.clusterId());
            }
        }
        long sourceAsOf = MissingBackups.newestIn(from.fitFor(COPYING));
        MissingBackups plan = new MissingBackups(
                offered,
                held,
                pinned,
                retention
                        .of(owner.cluster(), Math.max(sourceAsOf, to.contents().newestAsOf(owner.cluster())), ago)
                        .after(predecessors)
                        .sparing(spared),
                full -> !(listedThere.contains(full.id()) ? from : to).has(full, Standing.UNPROVED));
        Set<String> wanted = plan.wanted().stream().map(BackupSummary::id).collect(Collectors.toSet());
        transfers.keySet().retainAll(wanted);
        copiedByOthers.retainAll(wanted);
        return new Reading(
                from.snapshot().entry().number(),
                plan,
                pinned,
                owner.cluster(),
                predecessors,
                spared,
                unfit.entrySet().stream()
                        .map(why -> notCopied(why.getKey(), why.getValue()))
                        .toList());
    }

    private static View viewOf(Archive archive, boolean thorough) {
        return thorough
                ? archive.view()
                : archive.inventory().view(Scope.ALL, archive.notes().read().badManifests());
    }

    private void copyProofs(List<BackupSummary> inBoth) {
        List<BackupSummary> newestFirst = inBoth.reversed().stream()
                .filter(backup -> !RoundId.isRound(backup.id()))
                .toList();
        for (int i = 0; i < newestFirst.size(); i++) {
            if (upkeepAt == null || i < RECENT_BACKUPS || newestFirst.get(i).startsChain()) {
                notes.copyProofsOf(newestFirst.get(i));
            }
        }
    }

    /** False if the reading has turned out to be out of date. */
    private boolean copySome(Reading reading, long bytes, long now, List<String> listed) {
        long left = bytes;
        while (left > 0 && listed.size() < BACKUPS_PER_STEP) {
            BackupSummary backup = next(reading.plan()).orElse(null);
            if (backup == null) {
                break;
            }
            String id = backup.id();
            try {
                boolean hasFiles = copiedByOthers.contains(id);
                if (!hasFiles && delegations.isForOthers(backup)) {
                    copy.eraser().eraseIfBarred(List.of(id));
                    delegations.copy(backup, source);
                    continue;
                }
                Transfer transfer = transfers.computeIfAbsent(id, _ -> transferOf(backup));
                if (!hasFiles && !transfer.isDone()) {
                    left -= transfer.advance(left);
                    if (!transfer.isDone()) {
                        continue;
                    }
                }
                transfer.copyCatalog();
                boolean entered = enter(backup, transfer.backup());
                forget(id);
                if (!entered) {
                    return false;
                }
            } catch (ArchiveException failure) {
                onFailure(backup, failure, now);
                return false;
            }
            reading.plan().onListed(backup);
            upkeep.onReadBack(id, null, now);
            listed.add(id);
            deleting |= RoundId.levelOf(id) > 0 || reading.pinned().contains(id);
            notes.copyPins(reading.pinned(), id::equals);
        }
        return true;
    }

    private Optional<BackupSummary> next(MissingBackups plan) {
        return plan.next(
                backup -> transfers.containsKey(backup.id()) || copiedByOthers.contains(backup.id()),
                backup -> !setbacks.containsKey(backup.id())
                        && (copiedByOthers.contains(backup.id()) || !delegations.mustWait(backup)));
    }

    private void forget(String id) {
        transfers.remove(id);
        copiedByOthers.remove(id);
    }

    private Transfer transferOf(BackupSummary backup) {
        copy.eraser().eraseIfBarred(List.of(backup.id()));
        return new Transfer(
                source,
                copy,
                source.inventory().manifests().open(backup),
                Span.ALL,
                executor,
                size -> bytesCopied += size);
    }

    /** A backup is unlisted before its files go, so one that is still listed was not folded or pruned. */
    private void onFailure(BackupSummary backup, ArchiveException failure, long now) {
        if (!failure.mayPass()) {
            forget(backup.id());
        }
        if (source.inventory().snapshot(Scope.since(backup.asOf())).lists(backup.id())) {
            setbacks.put(backup.id(), new Setback(failure, now));
        }
    }

    /** As a {@code Publisher} does, for a backup whose files have been read back. False if the copy has changed under it. */
    private boolean enter(BackupSummary summary, Manifest backup) {
        Inventory inventory = copy.inventory();
        byte[] manifest = source.inventory().manifests().contentOf(backup);
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            View view = inventory.view(
                    summary.borrows()
                            ? Scope.ALL
                            : summary.startsChain()
                                    ? Scope.since(summary.asOf())
                                    : Scope.chainsFrom(summary.clusterId(), summary.encrypted(), summary.from()));
            CollectionState now = view.snapshot();
            CopyIdentity.requireCopy(now.entry().identity());
            boolean isListed = now.lists(summary.id());
            if (isListed && attempts > 0) {
                break;
            }
            if (now.entry().erasing().contains(summary.id())
                    || !MissingBackups.follows(summary, view.dependable())
                    || !copy.eraser().hasItsFiles(backup)) {
                return false;
            }
            notes.copyProofsOf(summary);
            inventory.manifests().store(backup, manifest);
            if (isListed) {
                // It was damaged here, and has now been mended.
                copy.notes().forgetDamageOf(summary.id());
                break;
            }
            inventory.offer(now, now.entry().publishing(summary));
        }
        return true;
    }

    /** Trouble with deleting must not hold up the copying. */
    private void deleteSome(Retention kept, long bytes, Consumer<List<String>> announce) {
        try {
            deleting = upkeep.advance(kept, bytes, announce);
            whyNotDeleted = deleting ? whyNotDeleted : null;
        } catch (ArchiveException failure) {
            deleting = false;
            whyNotDeleted = failure.getMessage();
        }
    }

    /** Also if the clock has gone back by as much. */
    private static boolean hasPassed(Duration period, long since, long now) {
        return Math.abs(now - since) >= period.toNanos();
    }

    private static String notCopied(String id, @Nullable String why) {
        return "backup " + id + " was not copied, nor what needs it: " + why;
    }
}
