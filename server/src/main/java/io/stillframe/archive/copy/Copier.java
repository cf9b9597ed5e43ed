package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.ReadBack;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BoundedExecutor;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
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
import io.stillframe.archive.log.Entry;
import io.stillframe.archive.prune.Notices;
import io.stillframe.archive.prune.Past;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.RetentionRule;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Steward;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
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
     * @param whyFilesMayBeLost what the rules of the copy's store do to backups that are needed, if anything
     */
    public record Progress(
            long asOf,
            int lacking,
            List<String> listed,
            long bytes,
            boolean more,
            List<String> problems,
            @Nullable String whyFilesMayBeLost,
            List<Delegation> delegations) {}

    /**
     * Work on a large backup, which the caller shares out and then reports to {@link #onDelegationEnded}. Each span needs a
     * {@link Transfer}, or only a {@link ReadBack} in the copy.
     */
    public record Delegation(String id, boolean onlyReadBack, List<Span> spans) {}

    private record Setback(ArchiveException failure, long at) {}

    /**
     * Both collections at one time, and what follows from that.
     *
     * @param knownThrough the source's newest moment when the rule was made, which knows of no later outage
     */
    private record Reading(
            Entry sourceEntry,
            MissingBackups plan,
            Set<String> pinned,
            RetentionRule rule,
            long knownThrough,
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

    /** The backups that have failed. They come last, so that one which always fails holds up no other. */
    private final Set<String> failed = new HashSet<>();

    private @Nullable Reading last;
    private @Nullable Long upkeepAt;
    private boolean deleting;
    private @Nullable String whyNotDeleted;
    private @Nullable String whyNotSwept;
    private @Nullable String whyFilesMayBeLost;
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
     * @param steward null if no schedule runs this copier
     * @param sanction null to prune nothing. It still fetches only what its retention keeps
     */
    public Progress step(long bytes, long now, @Nullable Steward steward, @Nullable Sanction sanction) {
        boolean upkeepDue = upkeepAt == null || hasPassed(UPKEEP_PERIOD, upkeepAt, now);
        boolean retryDue = setbacks.values()
                .removeIf(setback ->
                        hasPassed(setback.failure().mayPass() ? OUTAGE_PAUSE : DAMAGE_PAUSE, setback.at(), now));
        Reading before = last;
        last = null;
        Reading reading = before == null || upkeepDue || retryDue ? null : update(before, now);
        reading = reading != null ? reading : read(now, steward, upkeepDue);
        if (upkeepDue) {
            sweep();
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
                && reading.plan().wanted().stream().map(BackupSummary::id).noneMatch(reading.pinned()::contains)) {
            long newest = Math.min(reading.plan().newest(), reading.knownThrough());
            deleteSome(reading.rule().inCopy(newest, now), bytes, now, sanction);
        } else {
            deleting &= lacksMore;
        }
        last = stale ? null : reading;

        List<String> problems = new ArrayList<>(reading.problems());
        setbacks.forEach(
                (id, setback) -> problems.add(notCopied(id, setback.failure().getMessage())));
        Stream.concat(upkeep.obstacles(), Stream.ofNullable(whyNotDeleted != null ? whyNotDeleted : whyNotSwept))
                .forEach(why -> problems.add("could not delete the copy's old backups: " + why));
        return new Progress(
                reading.plan().newest(),
                reading.plan().wanted().size(),
                listed,
                bytesCopied - bytesBefore,
                lacksMore || deleting,
                problems,
                whyFilesMayBeLost,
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
            setBack(delegation.id(), failure, now);
        }
    }

    /** Has the next step prune, as when its sanction has come into force. */
    public void pruneSoon() {
        deleting = true;
    }

    /**
     * The reading with the source's new rounds, for which it reads only the newest chains. So a round costs no more as the copy ages.
     * Null if anything else has happened.
     */
    private @Nullable Reading update(Reading before, long now) {
        Entry known = before.sourceEntry();
        if (known.number() == source.inventory().log().newestNumber()) {
            return before;
        }
        if (!before.problems().isEmpty()
                || !setbacks.isEmpty()
                || !before.plan().wanted().isEmpty()) {
            return null;
        }
        Keyring keys = source.inventory().keys();
        Scope recent = Scope.chainsFrom(
                before.rule().past().clusterId(), keys.encrypts(), before.plan().newest());
        View from = source.inventory().view(recent);
        Entry entry = from.snapshot().entry();
        if (!Objects.equals(entry.identity(), known.identity())
                || !entry.pinned().equals(known.pinned())
                || entry.added().stream()
                        .anyMatch(backup ->
                                backup.asOf() < from.since() && !known.added().contains(backup))
                || !from.damaged().isEmpty()) {
            return null;
        }
        notes.copyNotesOfHistory();
        View to = copy.inventory().view(recent);
        CopyIdentity.requireCopy(to.snapshot().entry().identity());
        long since = Math.max(from.since(), to.since());
        MissingBackups plan = new MissingBackups(
                from.fitFor(COPYING).only(backup -> backup.asOf() >= since).all(),
                to.fitFor(Purpose.INHERITING).all(),
                before.pinned(),
                before.rule().toFetch(before.knownThrough(), now),
                full -> !from.has(full, Standing.UNPROVED));
        return to.damaged().isEmpty()
                        && plan.wanted().stream().allMatch(backup -> RoundId.isRound(backup.id()) && keys.opens(backup))
                ? new Reading(entry, plan, before.pinned(), before.rule(), before.knownThrough(), List.of())
                : null;
    }

    private Reading read(long now, @Nullable Steward steward, boolean thorough) {
        identity.catchUp(source.inventory().head(), copy.inventory().head());
        if (thorough) {
            upkeep.keepLogShort(now);
        }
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
        failed.retainAll(listedThere);

        List<BackupSummary> held = to.fitFor(Purpose.INHERITING).all();
        Set<String> heldIds = held.stream().map(BackupSummary::id).collect(Collectors.toSet());
        upkeep.keepOnly(heldIds);
        Set<String> pinned = source.deletions().pins().ids(from.snapshot());
        notes.copyPins(pinned, heldIds::contains);
        if (thorough) {
            copyProofs(held.stream()
                    .filter(backup -> listedThere.contains(backup.id()))
                    .toList());
            whyFilesMayBeLost = harmOfRules(to, now);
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
        long sourceAsOf = MissingBackups.newestIn(from.fitFor(COPYING));
        long newest = Math.max(sourceAsOf, to.contents().newestAsOf(owner.cluster()));
        RetentionRule rule = ruleFor(owner.cluster(), steward, from, to);
        MissingBackups plan = new MissingBackups(
                offered,
                held,
                pinned,
                rule.toFetch(newest, now),
                full -> !(listedThere.contains(full.id()) ? from : to).has(full, Standing.UNPROVED));
        Set<String> wanted = plan.wanted().stream().map(BackupSummary::id).collect(Collectors.toSet());
        transfers.keySet().retainAll(wanted);
        copiedByOthers.retainAll(wanted);
        return new Reading(
                from.snapshot().entry(),
                plan,
                pinned,
                rule,
                newest,
                unfit.entrySet().stream()
                        .map(why -> notCopied(why.getKey(), why.getValue()))
                        .toList());
    }

    /** Until a new owner has a backup, only it knows its history. The rule is then still its predecessor's, by which nothing is deleted. */
    private RetentionRule ruleFor(String owner, @Nullable Steward given, View from, View to) {
        if (!retention.keep().prunes()) {
            Tenure whole = new Tenure(owner, 0, Tenure.NEVER, Tenure.NEVER);
            return new RetentionRule(
                    retention.keep(),
                    new Past(null, List.of(new Past.Turn(whole, null, false, new TreeSet<>(), 0))),
                    null);
        }
        Steward steward = given != null && given.clusterId().equals(owner) ? given : null;
        List<BackupSummary> listed = from.snapshot().backups();
        String latest = listed.isEmpty() ? owner : listed.getLast().clusterId();
        String clusterId = steward != null || new Descent(from, owner).follows(latest) ? owner : latest;
        Configuration present = steward != null ? steward.configuration() : from.newestConfigurationOf(clusterId);
        present = present != null ? present : to.newestConfigurationOf(clusterId);
        Past past = source.deletions()
                .pastOf(clusterId, present, from)
                .plus(copy.deletions().pastOf(clusterId, present, to));
        return new RetentionRule(retention.keep(), past, steward);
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
                    clearWayFor(id);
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
                return failure.mayPass() && setbacks.containsKey(id);
            }
            failed.remove(id);
            reading.plan().onListed(backup);
            upkeep.onReadBack(id, null, now);
            listed.add(id);
            deleting |= RoundId.levelOf(id) > 0 || reading.pinned().contains(id);
            notes.copyPins(reading.pinned(), id::equals);
        }
        return true;
    }

    private Optional<BackupSummary> next(MissingBackups plan) {
        Predicate<BackupSummary> isBegun =
                backup -> transfers.containsKey(backup.id()) || copiedByOthers.contains(backup.id());
        Predicate<BackupSummary> mayTry = backup -> !setbacks.containsKey(backup.id())
                && (copiedByOthers.contains(backup.id()) || !delegations.mustWait(backup));
        return plan.next(isBegun, mayTry.and(backup -> !failed.contains(backup.id())))
                .or(() -> plan.next(isBegun, mayTry));
    }

    private void setBack(String id, ArchiveException failure, long now) {
        setbacks.put(id, new Setback(failure, now));
        failed.add(id);
    }

    private void clearWayFor(String id) {
        copy.eraser().eraseIfBarred(List.of(id));
        requireNoLateDelete(id);
    }

    /** A backup that was deleted here comes back under the same names. */
    private void requireNoLateDelete(String id) {
        for (Notices.Notice notice : copy.eraser().notices().all(Notices.Kind.ERASING)) {
            if (notice.ids().contains(id)) {
                throw new ArchiveException(
                        "it was deleted from the copy, and the store has not confirmed all of that. If this lasts, make sure that"
                                + " the process which deleted it has ended or moved on, and remove the copy's file "
                                + notice.file(),
                        true,
                        null);
            }
        }
    }

    private void forget(String id) {
        transfers.remove(id);
        copiedByOthers.remove(id);
    }

    private Transfer transferOf(BackupSummary backup) {
        clearWayFor(backup.id());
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
            setBack(backup.id(), failure, now);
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
            // Between the reading of the log and the look at the files.
            requireNoLateDelete(summary.id());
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
    private void deleteSome(Retention kept, long bytes, long now, @Nullable Sanction sanction) {
        try {
            deleting = upkeep.advance(kept, bytes, now, sanction);
            whyNotDeleted = deleting ? whyNotDeleted : null;
        } catch (ArchiveException failure) {
            deleting = false;
            whyNotDeleted = failure.getMessage();
        }
    }

    private void sweep() {
        try {
            upkeep.sweep(source);
            whyNotSwept = null;
        } catch (ArchiveException failure) {
            whyNotSwept = failure.getMessage();
        }
    }

    private @Nullable String harmOfRules(View to, long now) {
        try {
            return copy.deletions()
                    .whyFilesMayBeLost(to.contents(), retention.keep().neededNanos(), now);
        } catch (ArchiveException failure) {
            return "its store's lifecycle rules could not be read: " + failure.getMessage();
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
