package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.destination.UploadLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores each generation of a collection's {@link Identity} in a file that is never replaced. Of two clusters that race for
 * a new collection, one gets the first. Once there is a log, that decides, and the files are copies that outlast it.
 */
public final class Identities implements Keyring.EarlierKeys {
    private static final Pattern GENERATION = Pattern.compile("\\d{10}");

    /** Generation 0 has no identity: the collection is new, or from before identities. */
    public record Generation(long number, @Nullable Identity identity) {
        public boolean hasLog() {
            return identity != null && identity.format() >= Identity.FORMAT_WITH_LOG;
        }
    }

    private final Destination destination;

    public Identities(Destination destination) {
        this.destination = destination;
    }

    public Generation newest() {
        List<Long> numbers = numbers();
        return numbers.isEmpty() ? new Generation(0, null) : new Generation(numbers.getLast(), read(numbers.getLast()));
    }

    /** Oldest first, without those that are damaged. */
    public List<Identity> all() {
        List<Identity> all = new ArrayList<>();
        for (long number : numbers()) {
            try {
                all.add(read(number));
            } catch (DamagedRecord damage) {
                // The log has the one that counts.
            }
        }
        return all;
    }

    public long newestNumber() {
        List<Long> numbers = numbers();
        return numbers.isEmpty() ? 0 : numbers.getLast();
    }

    /** Makes the collection, if need be. Like {@link #store}, it does nothing if another came first. */
    public void storeFirst(Identity identity) {
        destination.putIfAbsent(nameOf(1), CheckedJson.encode(identity));
        requireListed(newestNumber() >= 1);
    }

    /** Does nothing if the number is taken. */
    public void store(long number, Identity identity, String requiredFolder) {
        destination.putIfAbsent(nameOf(number), CheckedJson.encode(identity), requiredFolder);
        requireListed(newestNumber() >= number);
    }

    /** Backups in a place that hides what it has stored could never be found. */
    public static void requireListed(boolean listed) {
        if (!listed) {
            throw new SetupException(
                    "the destination does not list a file that it has stored. Check its name, such as for a doubled slash",
                    null);
        }
    }

    /** Tries an empty file here, since this folder is in every collection that has been claimed. */
    public boolean takesWritesOf(int node) {
        try {
            destination.putInExistingFolder(Layout.probeOf(node), List.of(), UploadLimits.patient(0));
            destination.deleteIfAllowed(List.of(Layout.probeOf(node)));
            return true;
        } catch (ArchiveException refusal) {
            return false;
        }
    }

    @Override
    public List<EncryptionKey> keysBefore(EncryptionKey key) {
        for (long number : numbers().reversed()) {
            Identity identity = read(number);
            if (key.id().equals(identity.keyId())) {
                return identity.openEarlierKeys(key);
            }
        }
        return List.of();
    }

    private List<Long> numbers() {
        return destination.list(Layout.IDENTITY).stream()
                .filter(GENERATION.asMatchPredicate())
                .map(Long::parseLong)
                .toList();
    }

    private Identity read(long number) {
        Identity identity = Downloads.present(
                nameOf(number),
                () -> CheckedJson.read(
                        destination, nameOf(number), Identity.FORMAT_WITH_LOG, Identity.class, "key_file"));
        if (identity == null) {
            throw new ArchiveException(nameOf(number) + " is listed, but cannot be read yet", true, null);
        }
        return identity;
    }

    private static String nameOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", Layout.IDENTITY, number);
    }
}
