package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Line;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.SealedFiles;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.DamagedLog;
import io.stillframe.archive.log.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which backups a collection has, and the only way to change that. A writer reads a {@link CollectionState}, decides, and offers
 * the next entry. Whether it won or not, it reads and decides again, until nothing is left to do.
 */
public record Inventory(CollectionLog log, Manifests manifests, LogFromManifests importer, CatalogNames catalogNames) {
    /**
     * A view reads so many of the newest manifests. It also reads all that a restore of the newest state would, so that
     * new backups build on none that is damaged. The others are left to the {@code ManifestScrub}.
     */
    public static final int CHECKED_MAX = 256;

    private static final int ATTEMPTS_MAX = 100;

    /** Has no backups. */
    public CollectionState head() {
        return read(_ -> List.of());
    }

    /** If the scope has a borrowed full, it has all backups, since any may be needed for that one. */
    public CollectionState snapshot(Scope scope) {
        return read(entry -> {
            List<BackupSummary> scoped = log.backups(entry, scope.farEnough());
            return scoped.stream().anyMatch(BackupSummary::borrows)
                    ? log.backups(entry, Scope.ALL.farEnough())
                    : scoped;
        });
    }

    /** A time that the owner has reached, whatever this machine's clock shows: that of the newest backup, or 0. */
    public long newestTime() {
        return snapshot(new Scope(_ -> true)).newestTime();
    }

    public Destination destination() {
        return importer.destination();
    }

    public Keyring keys() {
        return importer.keys();
    }

    public DamageNotes notes() {
        return new DamageNotes(destination(), this);
    }

    public MergeProofs proofs() {
        return new MergeProofs(new SealedFiles(destination(), keys()), this);
    }

    public View view(Scope scope) {
        return view(scope, Set.of());
    }

    /** Also reads these backups' manifests. One that was read before is not read again, until it is forgotten. */
    public View view(Scope scope, Set<String> ids) {
        return view(
                scope, (snapshot, farthest, unusable) -> toCheck(snapshot, farthest, ids, unusable), manifests::read);
    }

    /** Reads every manifest, and counts any that is refused as damaged, also one of an unknown format. */
    public View wholeView() {
        return view(Scope.ALL, (snapshot, _, _) -> snapshot.backups(), manifests::readLeniently);
    }

    /** Repeats an attempt, which ends in {@link #offer}, until that says that the matter is settled. */
    public static void untilSettled(BooleanSupplier attempt) {
        for (int attempts = 0; !attempt.getAsBoolean(); attempts++) {
            requirePatience(attempts);
        }
    }

    public static void requirePatience(int attempts) {
        if (attempts >= ATTEMPTS_MAX) {
            throw new ArchiveException(
                    "the collection changed " + attempts + " times during one change. Pause its schedule and try again",
                    true,
                    null);
        }
    }

    /** Gives the entry, if any, that follows the snapshot's. True only if there is none, and the snapshot counts. */
    public boolean offer(CollectionState basis, @Nullable Entry next) {
        if (basis.source() == Source.LOG_DUE) {
            importer.beginLog(basis.entry());
            return false;
        }
        if (next == null) {
            return true;
        }
        basis.requireLog();
        try {
            log.append(basis.entry(), next);
        } catch (DamagedLog damage) {
            if (log.newestNumber() == basis.entry().number()) {
                importer.beginLog(importer.read(basis.entry().number(), basis.entry(), null)
                        .entry());
            }
        }
        return false;
    }

    /** Once this returns, no entry counts that is offered on a reading from before the call, unless it did already. */
    public void fence() {
        CollectionState first = head();
        if (first.source() == Source.NO_LOG_YET) {
            throw new ArchiveException("the collection has vanished. Check that its share is mounted", true, null);
        }
        untilSettled(() -> {
            CollectionState now = head();
            return offer(
                    now,
                    now.entry().number() > first.entry().number()
                            ? null
                            : now.entry().fencing());
        });
    }

    /** Makes the log anew from the manifests, or for the first time. */
    public void reindex() {
        manifests.forget();
        for (int attempts = 0; ; attempts++) {
            requirePatience(attempts);
            CollectionState before = asMuchAsCanBeRead();
            long number =
                    before.source() == Source.LOG ? importer.replaceLog(before) : importer.beginLog(before.entry());
            CollectionState after = head();
            if (after.source() == Source.LOG && after.entry().indexedAt() >= number) {
                log.trimBefore(after.entry());
                return;
            }
        }
    }

    /** A checkpoint that the store fails to read may be the very thing to replace. */
    private CollectionState asMuchAsCanBeRead() {
        try {
            return snapshot(Scope.ALL);
        } catch (ArchiveException unread) {
            return head();
        }
    }

    private CollectionState read(Function<Entry, List<BackupSummary>> backupsOf) {
        while (true) {
            long number = log.newestNumber();
            Entry newest = null;
            String damage = null;
            try {
                newest = log.entry(number);
                if (newest != null) {
                    return new CollectionState(newest, Source.LOG, backupsOf.apply(newest), null);
                }
            } catch (DamagedLog failure) {
                if (log.newestNumber() != number) {
                    continue;
                }
                damage = failure.getMessage();
            }
            CollectionState imported = importer.read(number, newest, damage);
            // A log that was begun meanwhile may lack a manifest that was read here.
            if (number > 0 || log.newestNumber() == 0) {
                return new CollectionState(
                        imported.entry(), imported.source(), backupsOf.apply(imported.entry()), imported.damage());
            }
        }
    }

    private interface Choice {
        List<BackupSummary> toCheck(CollectionState snapshot, @Nullable BackupSummary farthest, Set<String> unusable);
    }

    private View view(Scope asked, Choice choice, Function<List<String>, Contents> reader) {
        Set<String> unusable = new HashSet<>();
        Set<String> missedBefore = new HashSet<>();
        while (true) {
            Scope scope = asked.past(unusable);
            CollectionState snapshot = snapshot(scope);
            manifests.keepOnly(
                    snapshot.source() == Source.LOG
                            ? snapshot.backups()
                            : snapshot.entry().added());
            BackupSummary farthest = snapshot.backups().stream()
                    .limit(CHECKED_MAX)
                    .filter(scope.farEnough())
                    .findFirst()
                    .orElse(null);
            List<BackupSummary> checked = choice.toCheck(snapshot, farthest, unusable);
            Contents read = reader.apply(
                    Stream.concat(checked.stream().map(BackupSummary::id), snapshot.entry().unread().stream())
                            .toList());
            Map<String, BackupSummary> found =
                    read.backups().stream().collect(Collectors.toMap(BackupSummary::id, backup -> backup));
            List<String> missing = checked.stream()
                    .map(BackupSummary::id)
                    .filter(id -> !found.containsKey(id) && !read.damaged().containsKey(id))
                    .toList();
            // A deletion is in the log before its manifest goes, so one that is still listed afterwards is lost.
            if (missedBefore.addAll(missing)) {
                continue;
            }
            View view = viewOf(snapshot, checked, read, found, farthest == null ? Long.MIN_VALUE : farthest.asOf());
            // A chain goes round these if it can, and the scope past them.
            boolean foundMore = unusable.addAll(view.hidden().keySet());
            foundMore |= unusable.addAll(view.leaving());
            if (!foundMore
                    || ((farthest == null || !unusable.contains(farthest.id()))
                            && Set.copyOf(checked).containsAll(choice.toCheck(snapshot, farthest, unusable)))) {
                return view;
            }
        }
    }

    private View viewOf(
            CollectionState snapshot,
            List<BackupSummary> checked,
            Contents read,
            Map<String, BackupSummary> found,
            long since) {
        NavigableMap<String, String> damaged = new TreeMap<>(read.damaged());
        Map<String, BackupSummary> hidden = new HashMap<>();
        for (BackupSummary listed : checked) {
            BackupSummary ofManifest = found.get(listed.id());
            if (ofManifest == null || !manifests.agree(listed, ofManifest)) {
                hidden.put(listed.id(), listed);
                damaged.putIfAbsent(
                        listed.id(), Manifests.faultOf(listed.id(), ofManifest).getMessage());
            }
        }
        List<BackupSummary> backups = new ArrayList<>(snapshot.backups());
        backups.removeIf(backup -> hidden.containsKey(backup.id()));
        List<BackupSummary> healed = snapshot.entry().unread().stream()
                .filter(found::containsKey)
                .map(found::get)
                .toList();
        if (backups.addAll(healed)) {
            backups.sort(BackupSummary.OLDEST_FIRST);
        }
        return new View(
                this, snapshot, new Contents(backups, damaged, read.unreadable(), snapshot.damage()), since, hidden);
    }

    private static List<BackupSummary> toCheck(
            CollectionState snapshot, @Nullable BackupSummary farthest, Set<String> named, Set<String> unusable) {
        List<BackupSummary> listed = snapshot.backups();
        Set<String> ids = new HashSet<>(named);
        ids.addAll(unusable);
        ids.addAll(snapshot.entry().suspects());
        List<BackupSummary> chains = Line.newestChains(listed, unusable);
        chains.forEach(backup -> ids.add(backup.id()));
        if (chains.stream().anyMatch(BackupSummary::borrows)) {
            new RestorableTimes(listed).without(unusable).lentToAny(chains).forEach(backup -> ids.add(backup.id()));
        }
        RestorableTimes newest = new RestorableTimes(
                        listed.subList(Math.max(0, listed.size() - CHECKED_MAX), listed.size()))
                .without(unusable);
        for (BackupSummary backup : newest.all()) {
            RoundId round = RoundId.parse(backup.id());
            // Where nothing may be deleted, most are rounds that no chain uses.
            if (round == null || newest.replacing(round).isEmpty()) {
                ids.add(backup.id());
            }
        }
        return listed.reversed().stream()
                .filter(backup -> backup.equals(farthest) || ids.contains(backup.id()))
                .toList();
    }
}
