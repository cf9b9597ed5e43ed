package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.UploadLimits;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores a collection's {@link Identity}. No file is ever replaced: a change adds the next generation, if that name is
 * still free, so of two clusters that race for a collection exactly one gets it.
 */
public final class Identities {
    private static final Pattern GENERATION = Pattern.compile("\\d{10}");

    /** Generation 0 has no identity: the collection is new, or from before identities. */
    public record Generation(long number, @Nullable Identity identity) {}

    private final Destination destination;

    public Identities(Destination destination) {
        this.destination = destination;
    }

    public Generation newest() {
        List<Long> numbers = numbers();
        return numbers.isEmpty() ? new Generation(0, null) : new Generation(numbers.getLast(), read(numbers.getLast()));
    }

    /** False if another change came first. */
    public boolean replace(Generation current, Identity next) {
        return destination.putIfAbsent(nameOf(current.number() + 1), CheckedJson.encode(next));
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

    /** The keys that the collection had before this one. */
    List<EncryptionKey> keysBefore(EncryptionKey key) {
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
        Identity identity = CheckedJson.read(destination, nameOf(number), Identity.FORMAT, Identity.class, "key_file");
        if (identity == null) {
            throw new ArchiveException(nameOf(number) + " is listed, but cannot be read yet", true, null);
        }
        return identity;
    }

    private static String nameOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", Layout.IDENTITY, number);
    }
}
