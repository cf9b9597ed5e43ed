package io.stillframe.archive.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection from its manifests, where it has no sound log, and begins a log with that.
 *
 * <p>Earlier releases know no log, so they are shut out first: their writers by an identity of a later format, and their
 * readers and deleters by a manifest of one. Only then are the manifests listed, so none that counted for them is missed.
 */
public record LogFromManifests(
        Destination destination, CollectionLog log, Identities identities, Manifests manifests, Keyring keys) {
    /** The id of the manifest that only turns earlier releases away. A collection that never was theirs needs none. */
    private static final String SIGN = "log";

    private static final String SIGN_JSON =
            "{\"format\":" + Manifest.FORMAT_IN_LOG + ",\"note\":\"This is no backup. The collection has a log\"}";

    /**
     * The snapshot has no backups, but its entry has all.
     *
     * @param number the log's highest, which must have been read before this call; or 0
     * @param newest that entry, if it can be read
     */
    CollectionState read(long number, @Nullable Entry newest, @Nullable String damage) {
        Identities.Generation generation = identityForReading();
        List<String> names = destination.list(Layout.MANIFESTS);
        boolean due = number > 0 || generation.hasLog() || names.contains(SIGN + Layout.MANIFEST_SUFFIX);
        Entry entry = index(number + 1, newest, generation, names, due);
        String lost = due && !names.isEmpty() ? "its log is missing, or is just being made" : null;
        return new CollectionState(
                entry,
                due ? Source.LOG_DUE : Source.NO_LOG_YET,
                List.of(),
                damage == null && lost == null
                        ? null
                        : "the collection was read from its manifests, because " + (damage != null ? damage : lost)
                                + ". `backup reindex` mends that");
    }

    /** Offers, in place of an entry that {@link #read} gave, one that is made now. Returns its number. */
    public long beginLog(Entry imported) {
        return begin(imported.number(), imported, List.of());
    }

    /** The same after a sound log. A backup that has lost its manifest stays listed, as long as it has files. So does the newest, or an earlier state would pass for that. */
    long replaceLog(CollectionState all) {
        return begin(all.entry().number() + 1, all.entry(), all.backups());
    }

    /** The ids of the manifests among these names, but for those that are barred. */
    static Set<String> idsAmong(List<String> names, List<String> erasing) {
        Set<String> ids = new TreeSet<>(idsWith(Layout.MANIFEST_SUFFIX, names));
        Stream.of(idsWith(Layout.BAR_SUFFIX, names), erasing, List.of(SIGN)).forEach(gone -> gone.forEach(ids::remove));
        return ids;
    }

    /** A damaged identity stops no restore. Writers read it themselves. */
    private Identities.Generation identityForReading() {
        try {
            return identities.newest();
        } catch (DamagedRecord damage) {
            return new Identities.Generation(0, null);
        }
    }

    private long begin(long number, Entry earlier, List<BackupSummary> listed) {
        Identity identity = earlier.identity();
        // With another key no signature would be checked, and the summaries would lack what is sealed.
        if (identity != null
                && identity.keyId() != null
                && !identity.keyId().equals(keys.givenId())
                && !(keys.encrypts() && identity.hadKey(keys.givenId()))) {
            throw ArchiveException.refused("the collection's log has to be made from its manifests, which are"
                    + " encrypted with key " + identity.keyId() + ". Give its key file with --key-file");
        }
        Identities.Generation generation = shutOutEarlierReleases();
        Entry found = index(number, earlier, generation, listMounted(Layout.MANIFESTS), true);
        Set<String> read = found.added().stream().map(BackupSummary::id).collect(Collectors.toSet());
        List<BackupSummary> backups = new ArrayList<>(found.added());
        Set<String> unread = new TreeSet<>(found.unread());
        Set<String> erasing = new TreeSet<>(found.erasing());
        Set<String> others =
                new TreeSet<>(destination.foldersWithFiles(Layout.DATA, id -> Layout.isId(id) && !read.contains(id)));
        RestorableTimes left = new RestorableTimes(found.added());
        for (BackupSummary backup : listed) {
            List<BackupSummary> own = left.backupsOf(backup.clusterId());
            if (others.remove(backup.id()) || (!own.isEmpty() && own.getLast().asOf() < backup.asOf())) {
                backups.add(backup);
                unread.remove(backup.id());
            }
        }
        // Deletions that an earlier release did not finish.
        others.stream()
                .filter(id -> !unread.contains(id) && destination.read(Layout.tombstoneOf(id), 0, 1) != null)
                .forEach(erasing::add);
        Entry entry = Entry.index(
                found.number(),
                found.identity(),
                found.identityNumber(),
                backups,
                List.copyOf(erasing),
                List.copyOf(unread),
                found.leaving());
        log.begin(entry, generation.identity() == null ? Layout.DATA : Layout.IDENTITY);
        return entry.number();
    }

    private Identities.Generation shutOutEarlierReleases() {
        Identities.Generation generation = whileMounted(identities::newest, found -> found.identity() == null);
        for (int attempts = 0; generation.identity() != null && !generation.hasLog(); attempts++) {
            Inventory.requirePatience(attempts);
            identities.store(generation.number() + 1, generation.identity().withLog(), Layout.IDENTITY);
            generation = identities.newest();
        }
        boolean isNew = generation.number() <= 1
                && destination.listFirst(Layout.MANIFESTS).isEmpty();
        if (!isNew && destination.read(Layout.manifestOf(SIGN), 0, 1) == null) {
            destination.putIfAbsent(
                    Layout.manifestOf(SIGN),
                    CheckedJson.withChecksum(SIGN_JSON).getBytes(UTF_8),
                    generation.identity() == null ? Layout.MANIFESTS : Layout.IDENTITY);
        }
        return generation;
    }

    private Entry index(
            long number, @Nullable Entry earlier, Identities.Generation generation, List<String> names, boolean due) {
        List<String> erasing = earlier == null ? List.of() : earlier.erasing();
        Set<String> ids = idsAmong(names, erasing);
        Contents contents = manifests.readWhatCanBe(List.copyOf(ids));
        List<BackupSummary> backups = due ? withoutLateOnes(contents.backups()) : contents.backups();
        boolean logIsAhead = earlier != null && earlier.identityNumber() > generation.number();
        return Entry.index(
                // The identity's files are named after the entries that change it.
                Math.max(number, generation.number()),
                logIsAhead ? Objects.requireNonNull(earlier).identity() : generation.identity(),
                logIsAhead ? Objects.requireNonNull(earlier).identityNumber() : generation.number(),
                backups,
                erasing,
                List.copyOf(contents.damaged().keySet()),
                idsWith(Layout.DELETING_SUFFIX, names).stream()
                        .filter(ids::contains)
                        .distinct()
                        .toList());
    }

    /** Only the log told of a manifest that came after its backup's files had been erased. */
    private List<BackupSummary> withoutLateOnes(List<BackupSummary> backups) {
        Set<String> folders = new HashSet<>(listMounted(Layout.DATA));
        return backups.stream()
                .filter(backup -> folders.contains(backup.id()) || isOfEarlierRelease(backup.id()))
                .toList();
    }

    private List<String> listMounted(String folder) {
        return whileMounted(() -> destination.list(folder), List::isEmpty);
    }

    /** A share that is away looks empty, and a log that was made of that would hide every backup. */
    private <T> T whileMounted(Supplier<T> reading, Predicate<T> isEmpty) {
        T found = reading.get();
        if (!isEmpty.test(found)) {
            return found;
        }
        Mounts.requireMounted(destination);
        return reading.get();
    }

    private boolean isOfEarlierRelease(String id) {
        Manifest manifest = manifests.find(id);
        return manifest != null && manifest.format() < Manifest.FORMAT_IN_LOG;
    }

    private static List<String> idsWith(String suffix, List<String> names) {
        return names.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.indexOf('.')))
                .filter(Layout::isId)
                .toList();
    }
}
