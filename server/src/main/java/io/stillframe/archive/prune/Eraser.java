package io.stillframe.archive.prune;

import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.UnansweredDelete;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.LoanRules;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes backups and their files. Stopping at any point leaves every listed backup restorable.
 *
 * <p>One entry of the log unlists them and bars their ids, then the files go, and a second entry lifts the bar. So nothing
 * is deleted because something looks absent, as a manifest can on NFS, and anybody can finish what another began.
 * {@link Notices} guard against what the log does not order: a reader's new hold, and a copy that fetches a backup again.
 */
public record Eraser(Destination destination, Inventory inventory, Manifests manifests, DataFiles files) {
    /** Every entry repeats the ids that are being erased. */
    private static final int BATCH_MAX = 1_000;

    private static final int ERASING_MAX = 4 * BATCH_MAX;

    /**
     * @param ids in an order in which it may stop anywhere
     * @param keptFrom the moments before this time are given up
     * @param inFavourOf the backups that the choice rests on. They are preferred as {@link ReplacingBackups}, and are read back even
     *     if they are none
     */
    record Deletion(List<String> ids, long keptFrom, Collection<BackupSummary> inFavourOf) {
        static final Deletion NONE = new Deletion(List.of(), List.of());

        Deletion(List<String> ids, Collection<BackupSummary> inFavourOf) {
            this(ids, Long.MIN_VALUE, inFavourOf);
        }
    }

    /**
     * Deletes what is chosen, if all its {@link ReplacingBackups} have been read back, and gives the ids. Otherwise the evidence then
     * wants those. The choice is made anew after every change of the collection.
     */
    List<String> delete(Evidence evidence, Sanction sanction, Function<View, Deletion> choice) {
        try (Intent intent = new Intent(sanction, notices())) {
            try {
                return delete(Scope.ALL, evidence, intent, choice);
            } catch (RuntimeException failure) {
                intent.onEnded(failure);
                throw failure;
            }
        }
    }

    /** The same for rounds whose moments all stay in wider backups, to which a reader turns by itself. */
    List<String> deleteReplaced(Scope scope, Evidence evidence, Function<View, Deletion> choice) {
        return delete(scope, evidence, new Intent(Sanction.GIVEN, null), choice);
    }

    private List<String> delete(Scope scope, Evidence evidence, Intent intent, Function<View, Deletion> choice) {
        Set<String> deleted = new LinkedHashSet<>();
        Set<String> checked = new HashSet<>();
        Set<BackupSummary> withFiles = new HashSet<>();
        int batchMax = BATCH_MAX;
        boolean metPin = false;
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            View view = inventory.view(scope, checked);
            Deletion chosen = choice.apply(view);
            List<String> batch = chosen.ids().stream()
                    .filter(id -> !deleted.contains(id))
                    .limit(batchMax)
                    .toList();
            if (batch.isEmpty()) {
                return List.copyOf(deleted);
            }
            try {
                pins().requireSpared(view.snapshot(), chosen.ids());
                LoanRules.requireSpared(view.snapshot(), chosen.ids());
            } catch (ArchiveException refusal) {
                // The pin may have come since the choice, which then gets a second try.
                if (metPin || refusal.isRetryable()) {
                    throw refusal;
                }
                metPin = true;
                continue;
            }
            ReplacingBackups heirs = new ReplacingBackups(view, chosen);
            List<String> unread = Stream.concat(
                            batch.stream(),
                            Stream.concat(heirs.all().stream(), heirs.links().stream())
                                    .map(BackupSummary::id))
                    .filter(checked::add)
                    .toList();
            // The log is not signed, so the choice counts only once it has been made beside these manifests.
            if (!unread.isEmpty()) {
                manifests.forget(unread);
                continue;
            }
            if (!evidence.askFor(heirs.all())) {
                return List.copyOf(deleted);
            }
            if (!intent.sanction().isInForce()) {
                evidence.keepUntilSanctioned();
                return List.copyOf(deleted);
            }
            // They may have been read back hours ago.
            List<BackupSummary> unchecked =
                    heirs.all().stream().filter(withFiles::add).toList();
            if (!unchecked.isEmpty()) {
                unchecked.forEach(this::requireFilesOf);
                // A note may be newer than the reading on which the choice rests.
                requireNoneNoted(unchecked, view.forgettingNotes());
            }
            boolean lacksNotice = intent.lacksNotice(batch);
            if (lacksNotice) {
                requireMayBar(view.snapshot());
                intent.giveNotice(batch);
            }
            if (lacksNotice || !unchecked.isEmpty()) {
                continue;
            }
            intent.announce(batch);
            try {
                bar(view.snapshot(), batch, intent.sanction());
                batchMax = Math.min(BATCH_MAX, 2 * batchMax);
            } catch (ArchiveException failure) {
                if (!failure.lacksSpace() || batch.size() == 1) {
                    throw failure;
                }
                // A full disk may take the entry for one backup, whose files then make room for more.
                batchMax = 1;
            }
            List<String> barred = eraseIfBarred(batch);
            deleted.addAll(barred);
            if (barred.size() == batch.size()) {
                intent.onEnded(null);
            }
            attempts = barred.isEmpty() ? attempts : 0;
        }
    }

    /**
     * Deletes rounds without versions that a longer one has replaced, all at once, since their files' names are known.
     *
     * @return the entry that is the newest afterwards, or null if that is not known
     */
    public @Nullable Entry eraseEmptyRounds(CollectionState basis, List<Manifest> rounds) {
        CollectionLog log = inventory.log();
        List<String> ids = rounds.stream().map(Manifest::id).toList();
        Entry barred = log.appendUnconfirmed(basis.entry(), basis.entry().deleting(ids, basis.backups()));
        if (barred == null || log.newestNumber() != barred.number()) {
            return null;
        }
        destination.delete(ids.stream().map(Layout::manifestOf).toList());
        destination.delete(rounds.stream().map(round -> round.catalog().file()).toList());
        return log.appendUnconfirmed(barred, barred.erased(ids));
    }

    /** Deletes what a complete backup's failed attempts left, and counts it. Without a manifest it deletes nothing. */
    public int removeLeftovers(String id) {
        Listing folder = new Listing(destination, Layout.folderOf(id));
        Manifest backup = manifests.find(id);
        if (backup == null) {
            return 0;
        }
        folder.keep(Layout.tombstoneOf(id));
        folder.keep(Layout.fingerprintOf(id));
        folder.keep(Layout.proofOf(id));
        folder.keep(backup.catalog().file());
        forEachSectionOf(backup, section -> folder.keep(section.file()));
        return deleteBesideManifest(id, Layout.DRAFT_SUFFIX) + folder.deleteRest();
    }

    /** Deletes the files of a job that failed, unless its backup is listed after all. */
    public int discard(String id) {
        Listing folder = new Listing(destination, Layout.folderOf(id));
        if (folder.hasOnly(Layout.markOf(id))) {
            return folder.deleteRest();
        }
        if (inventory.log().newestNumber() == 0 && discardsWithoutLog(id)) {
            return deleteBesideManifest(id, Layout.DRAFT_SUFFIX, Layout.PUBLISHING_SUFFIX) + folder.deleteRest();
        }
        if (!barUnlessListed(id)) {
            return removeLeftovers(id);
        }
        int drafts = deleteBesideManifest(id, Layout.DRAFT_SUFFIX, Layout.PUBLISHING_SUFFIX);
        eraseIfBarred(List.of(id));
        return drafts + folder.size();
    }

    /** Erases data whose job may still run. That job can then not complete. */
    public void eraseUnfinished(String id) {
        if (hasManifestThatCounts(id) && !inventory.head().entry().erasing().contains(id)) {
            throw ArchiveException.refused("backup " + id + " has a manifest, and was not deleted. If the log lacks it,"
                    + " as in a copy that was made while it completed, `backup reindex` lists it. To delete it all the"
                    + " same, remove " + Layout.manifestOf(id) + " first");
        }
        if (!barUnlessListed(id)) {
            throw ArchiveException.refused("backup " + id + " has just been completed, and was not deleted");
        }
        deleteBesideManifest(id, Layout.DRAFT_SUFFIX, Layout.PUBLISHING_SUFFIX);
        eraseIfBarred(List.of(id));
    }

    /** Finishes deletions that were cut short. */
    public void finishDeleting() {
        if (inventory.log().newestNumber() > 0) {
            CollectionState head = inventory.head();
            erase(head, head.entry().erasing());
            notices()
                    .sweep(
                            Notices.Kind.CHOSEN,
                            () -> inventory.snapshot(Scope.ALL).ids());
        }
    }

    /** Gives those of the ids that a deletion has unlisted, and now has finished with. */
    public List<String> eraseIfBarred(Collection<String> ids) {
        CollectionState head = inventory.head();
        List<String> barred = barredAmong(ids, head);
        erase(head, barred);
        return barred;
    }

    /** Leaves out the rounds that a copy has unlisted without deleting them. */
    public List<String> unfinished() {
        CollectionState all = inventory.snapshot(Scope.ALL);
        Set<String> listed = listedIds(all);
        RestorableTimes wider = new RestorableTimes(isCopy(all) ? all.backups() : List.of());
        List<String> folders = destination.foldersWithFiles(
                Layout.DATA, id -> Layout.isId(id) && !listed.contains(id) && !isReplaced(id, wider));
        // One may have been completed meanwhile.
        Set<String> listedSince = folders.isEmpty() ? listed : listedIds(inventory.snapshot(Scope.ALL));
        return folders.stream().filter(id -> !listedSince.contains(id)).toList();
    }

    /** Why the store wants the backup kept; null if it does not. The manifest is written last, so its lock ends last. */
    @Nullable
    String whyLocked(String id) {
        return destination.whyLocked(Layout.manifestOf(id));
    }

    /** The same for a backup whose manifest may be hidden. The catalog is written just before that. */
    @Nullable
    String whyCatalogIsLocked(String id) {
        String folder = Layout.folderOf(id);
        return destination.list(folder).stream()
                .filter(name -> name.endsWith(CatalogNames.SUFFIX))
                .flatMap(name -> Stream.ofNullable(destination.whyLocked(folder + "/" + name)))
                .findFirst()
                .orElse(null);
    }

    public Pins pins() {
        return new Pins(destination, inventory);
    }

    /** Whether each of the backup's files is there, at its size. */
    public boolean hasItsFiles(Manifest backup) {
        return faultOfFiles(backup) == null;
    }

    public Notices notices() {
        return new Notices(destination);
    }

    private static boolean isReplaced(String id, RestorableTimes among) {
        RoundId round = RoundId.parse(id);
        return round != null && !among.replacing(round).isEmpty();
    }

    private static boolean isCopy(CollectionState state) {
        Identity identity = state.entry().identity();
        return identity != null && identity.isCopy();
    }

    private static List<String> barredAmong(Collection<String> ids, CollectionState state) {
        Set<String> erasing = Set.copyOf(state.entry().erasing());
        return ids.stream().filter(erasing::contains).toList();
    }

    private Set<String> listedIds(CollectionState all) {
        Set<String> ids = all.ids();
        all.entry().unread().stream().filter(this::lacksManifest).forEach(ids::remove);
        return ids;
    }

    /** Not one that an earlier release has barred. */
    public boolean hasManifestThatCounts(String id) {
        return manifests.find(id) != null && destination.read(Layout.barOf(id), 0, 1) == null;
    }

    private boolean lacksManifest(String id) {
        return Downloads.expected(destination, Layout.manifestOf(id), 0, 1) == null;
    }

    /** As version 0.6.0 does, with a file that bars a late manifest for good. False if there is a manifest, or a log. */
    private boolean discardsWithoutLog(String id) {
        if (inventory.head().source() != Source.NO_LOG_YET || manifests.find(id) != null) {
            return false;
        }
        destination.putIfAbsent(Layout.barOf(id), new byte[0], Layout.DATA);
        return inventory.head().source() == Source.NO_LOG_YET;
    }

    private boolean barUnlessListed(String id) {
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            CollectionState all = inventory.snapshot(Scope.ALL);
            boolean listed = all.lists(id) && !(all.entry().unread().contains(id) && lacksManifest(id));
            if (listed || (all.source() == Source.LOG && all.entry().erasing().contains(id))) {
                return !listed;
            }
            pins().requireSpared(all, List.of(id));
            bar(all, List.of(id), Sanction.GIVEN);
        }
    }

    private void requireMayBar(CollectionState basis) {
        basis.requireLog();
        // Or a key that may not delete would hide backups, whose files then stay for ever.
        destination.requireRightToDelete();
    }

    private void bar(CollectionState basis, List<String> ids, Sanction sanction) {
        requireMayBar(basis);
        if (basis.entry().erasing().size() >= ERASING_MAX) {
            erase(basis, basis.entry().erasing());
        } else {
            sanction.offer(() -> inventory.offer(basis, basis.entry().deleting(ids, basis.backups())));
        }
    }

    /** Elsewhere a barred id is never listed again, so a delete may come however late. In a copy it needs a notice. */
    private void erase(CollectionState basis, List<String> barred) {
        if (barred.isEmpty() || !isCopy(basis)) {
            eraseFiles(barred, destination::delete);
            return;
        }
        destination.requireRightToDelete();
        Notices.Notice notice = notices().post(Notices.Kind.ERASING, barred);
        AtomicBoolean unanswered = new AtomicBoolean();
        try {
            // Whoever lifts a bar after this reading has the notice in view.
            eraseFiles(barredAmong(barred, inventory.head()), names -> {
                try {
                    destination.deleteWithoutRetry(names);
                } catch (UnansweredDelete failure) {
                    unanswered.set(true);
                    throw failure;
                }
            });
        } finally {
            notices().takeDown(unanswered.get() ? null : notice);
        }
    }

    /** A backup whose files cannot be deleted stays barred, and holds up no other. */
    private void eraseFiles(List<String> barred, Consumer<List<String>> deleter) {
        List<String> erased = new ArrayList<>();
        ArchiveException first = null;
        for (String id : barred) {
            // In an outage this fails too, which ends the tries.
            Listing folder = new Listing(destination, Layout.folderOf(id));
            try {
                deleteFiles(id, folder, deleter);
                erased.add(id);
            } catch (ArchiveException failure) {
                first = first == null ? failure : first;
            }
        }
        if (!erased.isEmpty()) {
            liftBar(erased);
        }
        if (first != null) {
            throw first;
        }
    }

    private static void deleteFiles(String id, Listing folder, Consumer<List<String>> deleter) {
        // First, since a reader tells a folded round from a damaged one by that.
        deleter.accept(List.of(Layout.manifestOf(id)));
        if (folder.deleteRest(deleter) == 0) {
            // A folder goes only as one of its files is deleted.
            deleter.accept(List.of(Layout.markOf(id)));
        }
        if (BorrowedId.isBorrowed(id)) {
            deleter.accept(List.of(ReaderHolds.loanSignOf(id)));
        }
    }

    private void liftBar(List<String> barred) {
        Inventory.untilSettled(() -> {
            CollectionState head = inventory.head();
            Entry entry = head.entry();
            return inventory.offer(
                    head, Collections.disjoint(Set.copyOf(barred), entry.erasing()) ? null : entry.erased(barred));
        });
    }

    private static void requireNoneNoted(List<BackupSummary> heirs, View view) {
        for (BackupSummary heir : heirs) {
            if (!view.isFit(heir, Purpose.INHERITING.tolerating(Standing.UNREADABLE))) {
                throw ArchiveException.refused(Evidence.refusal(
                        heir.id(),
                        view.has(heir, Standing.DAMAGED_DATA)
                                ? DamageNotes.describe(heir.id())
                                : "it" + DamageNotes.NEVER_WAS));
            }
        }
    }

    private void requireFilesOf(BackupSummary listed) {
        Evidence.require(listed.id(), () -> {
            String fault = faultOfFiles(manifests.open(listed));
            if (fault != null) {
                throw ArchiveException.refused(fault + ". Replace it from a copy, or take a full backup");
            }
        });
    }

    private @Nullable String faultOfFiles(Manifest backup) {
        return new FileCheck(destination, backup.id()).firstFault(files, backup, Span.ALL);
    }

    /** A cluster's ids begin with their time, so few names follow those of a recent job. */
    private int deleteBesideManifest(String id, String... suffixes) {
        List<String> names = destination.listAfter(Layout.MANIFESTS, id).stream()
                .filter(name ->
                        name.startsWith(id + ".") && List.of(suffixes).stream().anyMatch(name::endsWith))
                .map(name -> Layout.MANIFESTS + "/" + name)
                .toList();
        destination.delete(names);
        return names.size();
    }

    private void forEachSectionOf(Manifest backup, Consumer<Section> action) {
        PieceIndex catalog = new PieceIndex(files.forChecking(backup), backup, Span.ALL);
        for (Section section = catalog.nextSection(); section != null; section = catalog.nextSection()) {
            action.accept(section);
        }
    }
}
