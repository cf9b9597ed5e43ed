package io.stillframe.archive.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.RestoreNote;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and extends a collection's log. Any thread may call. See journal/collection-log.md. */
public final class CollectionLog implements Keyring.EarlierKeys {
    /** Names count down, so that a listing's first page has the newest entry even where nothing may be deleted. */
    private static final long NUMBER_MAX = 9_999_999_999L;

    private static final Pattern NAME = Pattern.compile("(\\d{10})\\.\\d+(\\.copy)?");
    /** An entry repeats at most so many changes. As many entries stay, so that no listing is overtaken by trimming. */
    private static final int RECENT_MAX = 32;
    /** So many old entries fit on a listing's first page, with their twins and behind the entries that stay. */
    private static final int TRIMMED_MAX = 400;

    private final Destination destination;
    private final Twins twins;
    private final Checkpoints checkpoints;
    private final Identities identities;

    /** Whether a deletion has taken the room of a checkpoint's copy. */
    private volatile boolean owesCopy;

    public CollectionLog(Destination destination) {
        this.destination = destination;
        twins = new Twins(destination);
        checkpoints = new Checkpoints(destination);
        identities = new Identities(destination);
    }

    /** The highest number, or 0 if there is no log. */
    public long newestNumber() {
        return destination
                .firstName(
                        Layout.LOG,
                        name -> numberOf(name) > 0,
                        name -> nameOf(numberOf(name) + 1).substring(Layout.LOG.length() + 1))
                .map(CollectionLog::numberOf)
                .orElse(0L);
    }

    /**
     * Null for 0.
     *
     * @throws DamagedLog also if the number is so old that it has been trimmed
     */
    public @Nullable Entry entry(long number) {
        return number == 0 ? null : twins.read(nameOf(number), content -> decode(number, content));
    }

    /** The log's or, without a sound log, that of the identity's own files. Null until somebody has claimed the collection. */
    public @Nullable Identity identity() {
        Entry entry = newestIfSound();
        return entry == null ? identities.newest().identity() : entry.identity();
    }

    /** The log may be ahead of the identity's own files. */
    @Override
    public List<EncryptionKey> keysBefore(EncryptionKey key) {
        Identity identity = identity();
        return identity != null && key.id().equals(identity.keyId())
                ? identity.openEarlierKeys(key)
                : identities.keysBefore(key);
    }

    /**
     * The entry's backups, oldest first: from the time of the newest one that passes the test, or else all.
     *
     * @throws DamagedLog also if the entry is so old that its checkpoint has been trimmed
     */
    public List<BackupSummary> backups(Entry entry, Predicate<BackupSummary> farEnough) {
        return checkpoints.backups(entry, farEnough);
    }

    /** The first few of the entry's backups that are later than the time, oldest first. It never parts those of one time. */
    public List<BackupSummary> backupsAfter(Entry entry, long asOf, int count) {
        return checkpoints.backupsAfter(entry, asOf, count);
    }

    /**
     * The next entry, which unlists what the sieve leaves out and bars nothing; null if it leaves out none. The sieve is given a few
     * thousand backups at a time, from the newest back to about {@code since}, each time with all that it has left so far.
     */
    public @Nullable Entry sifted(Entry entry, long since, UnaryOperator<List<BackupSummary>> sieve) {
        return checkpoints.sifted(entry, since, sieve);
    }

    /** Whether no later backup has been listed since this one was, so none was deleted. False if the entries left do not tell. */
    public boolean hasStayedNewest(BackupSummary backup) {
        try {
            for (Entry entry = entry(newestNumber()); entry != null; entry = entry(entry.number() - 1)) {
                if (entry.number() == entry.indexedAt()
                        || !backupsAfter(entry, backup.asOf(), 1).isEmpty()) {
                    return false;
                }
                if (entry.publishes(backup.id())) {
                    return true;
                }
            }
            return false;
        } catch (DamagedLog trimmedOrDamaged) {
            return false;
        }
    }

    /** Offers the entry that follows the newest. Only a new reading tells whether it counts. */
    public void append(Entry newest, Entry next) {
        boolean created =
                next.isDeletion() ? createOnFullDisk(newest, next) : create(withCheckpointIfDue(next), Layout.LOG);
        // It may have written a number that had been trimmed.
        boolean isLate = requireListed(next) > next.number() + RECENT_MAX;
        if (created && isLate) {
            trim(newest, () -> listedBefore(next.number() + 1));
        } else if (created) {
            trimIfDue(newest);
        }
        if (owesCopy && !next.isDeletion()) {
            returnToCheckpoint(next);
        }
    }

    /** In one reading, which costs a twelfth of a listing. Also false if that next entry has been trimmed or lost. */
    public boolean hasEntryAfter(long number) {
        return destination.read(nameOf(number + 1), 0, 1) != null;
    }

    /** In one request. A store that lists in no order may be wrong, and then has the next number taken. */
    public boolean seemsNewest(Entry entry) {
        return destination
                        .firstName(Layout.LOG, name -> numberOf(name) > 0)
                        .map(CollectionLog::numberOf)
                        .orElse(0L)
                == entry.number();
    }

    /**
     * Offers the next entry without looking whether it counts, and gives it as it was stored; null if its number was taken.
     * It does not count if the log has gone on so far since {@code newest} was read that its number was trimmed. So this is
     * only for an entry whose loss costs no data, or that the caller then finds to be the newest.
     */
    public @Nullable Entry appendUnconfirmed(Entry newest, Entry next) {
        Entry stored = withCheckpointIfDue(next);
        if (!create(stored, Layout.LOG)) {
            return null;
        }
        trimIfDue(newest);
        return stored;
    }

    /** As {@link #append}, for an entry that depends on no other. It is written only where that folder is. */
    public void begin(Entry index, String requiredFolder) {
        Entry entry = index.added().size() > RECENT_MAX ? checkpoints.write(index, requiredFolder) : index;
        // Or a writer that may read no checkpoint would begin the log anew for ever.
        checkpoints.requireReadable(entry);
        create(entry, requiredFolder);
        requireListed(entry);
    }

    /** Deletes all that this entry, which has been read as the newest, does not need. */
    public void trimBefore(Entry newest) {
        trim(newest, () -> listedBefore(newest.number()));
    }

    /** The files of the log that are damaged or missing, whether or not their twins make up for it. */
    public List<String> faults() {
        List<String> earlier = List.of();
        while (true) {
            long newest = newestNumber();
            Entry entry = newestIfSound();
            Stream<@Nullable String> ofEntries = Stream.concat(
                    Stream.of(nameOf(newest))
                            .filter(_ -> newest > 0)
                            .map(name -> twins.faultOf(name, true, content -> decode(newest, content))),
                    LongStream.rangeClosed(Math.max(1, newest - 2 * RECENT_MAX), newest)
                            .boxed()
                            .flatMap(number -> namesOf(number)
                                    .map(name -> twins.faultOf(name, false, content -> decode(number, content)))));
            List<String> faults = Stream.concat(ofEntries, entry == null ? Stream.of() : checkpoints.faultsOf(entry))
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
            // A file that trimming took meanwhile is not missed a second time.
            if (faults.isEmpty() || newestNumber() == newest || faults.equals(earlier)) {
                return faults;
            }
            earlier = faults;
        }
    }

    private Entry withCheckpointIfDue(Entry entry) {
        return entry.added().size() + entry.removed().size() > RECENT_MAX
                ? checkpoints.write(entry, Layout.LOG)
                : entry;
    }

    /** Call it once the entry after this one has been created. */
    private void trimIfDue(Entry read) {
        if ((read.number() + 1) % RECENT_MAX == 0) {
            trim(read, () -> sinceLastTrimming(read.number() - RECENT_MAX));
        }
    }

    private @Nullable Entry newestIfSound() {
        while (true) {
            long number = newestNumber();
            try {
                return entry(number);
            } catch (DamagedLog damage) {
                if (newestNumber() == number) {
                    return null;
                }
            }
        }
    }

    /**
     * Deleting is how a full disk is cleared, so it writes no checkpoint. It may take the room of the older entries, then
     * that of the newest one's copy, and for its own copy that of the newest. If it is larger than those, it borrows the
     * room of a checkpoint's copy until its files have gone.
     */
    private boolean createOnFullDisk(Entry newest, Entry deletion) {
        List<Consumer<ArchiveException>> ways = List.of(
                _ -> trimAll(),
                _ -> deleteCopyOf(newest),
                _ -> trimAll(),
                failure -> borrowFromCheckpoint(newest, failure),
                _ -> trimAll());
        for (Consumer<ArchiveException> makeRoom : ways) {
            try {
                return create(deletion, Layout.LOG);
            } catch (ArchiveException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
                makeRoom.accept(failure);
            }
        }
        return create(deletion, Layout.LOG);
    }

    private void trimAll() {
        Entry newest = newestIfSound();
        if (newest != null) {
            trimBefore(newest);
        }
    }

    private void deleteCopyOf(Entry entry) {
        twins.deleteCopy(nameOf(entry.number()), content -> decode(entry.number(), content));
    }

    private void borrowFromCheckpoint(Entry entry, ArchiveException failure) {
        if (!failure.lacksSpace()) {
            throw failure;
        }
        owesCopy = true;
        checkpoints.deleteACopy(entry);
    }

    private void returnToCheckpoint(Entry entry) {
        try {
            checkpoints.restoreThatCopy(entry);
            owesCopy = false;
        } catch (ArchiveException stillFull) {
            // The next entry tries again, and until then `backup verify` names the copy.
        }
    }

    private boolean create(Entry entry, String requiredFolder) {
        return twins.create(nameOf(entry.number()), CheckedJson.encode(entry), requiredFolder);
    }

    /** Gives the highest number. */
    private long requireListed(Entry entry) {
        long newest = newestNumber();
        Identities.requireListed(newest >= entry.number());
        return newest;
    }

    /** A versioned bucket would list past every delete marker, so this goes by the numbers unless the last trimming failed. */
    private List<String> sinceLastTrimming(long firstKept) {
        long first = Math.max(1, firstKept - RECENT_MAX);
        if (!exists(first - 1)) {
            return namesOf(first, firstKept);
        }
        if (!exists(firstKept - TRIMMED_MAX)) {
            return listedBefore(firstKept);
        }
        // A listing would give the newest, and without those no later trimming would know of the rest.
        long oldest = oldestUpTo(firstKept - TRIMMED_MAX);
        return namesOf(oldest, oldest + TRIMMED_MAX);
    }

    /** Finds where the entries begin that lead up to this one, which exists. */
    private long oldestUpTo(long number) {
        long absent = 0;
        long present = number;
        while (present - absent > 1) {
            long middle = (absent + present) / 2;
            if (exists(middle)) {
                present = middle;
            } else {
                absent = middle;
            }
        }
        return present;
    }

    private boolean exists(long number) {
        return number > 0 && namesOf(number).anyMatch(name -> destination.read(name, 0, 1) != null);
    }

    /** Oldest first, so that the next trimming sees it if some are left. */
    private List<String> listedBefore(long firstKept) {
        String kept = prefixOf(Math.max(0, firstKept - 1));
        return destination.listFirst(Layout.LOG).reversed().stream()
                .map(name -> Layout.LOG + "/" + name)
                .filter(name -> name.matches(".*/\\d{10}\\..*") && name.compareTo(kept) > 0)
                .toList();
    }

    private void trim(Entry read, Supplier<List<String>> entries) {
        try {
            destination.delete(entries.get());
            checkpoints.trim(read);
        } catch (ArchiveException refusal) {
            // Nobody reads what stays, as with a key that may not delete. The next trimming tries again.
        }
    }

    private static @Nullable Entry decode(long number, byte[] content) {
        String name = nameOf(number);
        try {
            String json = CheckedJson.lines(name, content).getFirst();
            JsonNode tree = CheckedJson.parse(name, json, Integer.MAX_VALUE);
            // Another kind of file in its place is damage, whatever its format.
            if (tree.path("number").asLong() != number
                    || !Arrays.equals(content, CheckedJson.withChecksum(json).getBytes(UTF_8))) {
                return null;
            }
            CheckedJson.requireFormat(name, tree, Entry.FORMAT);
            RestoreNote.completeAllIn(tree);
            ((ObjectNode) tree).putIfAbsent("pinned", CheckedJson.MAPPER.createArrayNode());
            return CheckedJson.bind(name, tree, Entry.class);
        } catch (DamagedRecord damage) {
            return null;
        }
    }

    /** 0 for any other file. */
    private static long numberOf(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() ? NUMBER_MAX - Long.parseLong(parts.group(1)) : 0;
    }

    private static Stream<String> namesOf(long number) {
        return Stream.of(nameOf(number), nameOf(number) + Twins.COPY);
    }

    private static List<String> namesOf(long first, long end) {
        return LongStream.range(first, end)
                .boxed()
                .flatMap(CollectionLog::namesOf)
                .toList();
    }

    private static String nameOf(long number) {
        return prefixOf(number) + "." + number;
    }

    private static String prefixOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", Layout.LOG, NUMBER_MAX - number);
    }
}
