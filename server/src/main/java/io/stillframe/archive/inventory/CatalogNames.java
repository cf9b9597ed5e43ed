package io.stillframe.archive.inventory;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.RoundId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells the time of a damaged manifest that no log has. A catalog's name holds it, since 0.6.0. */
public final class CatalogNames {
    public static final String SUFFIX = ".catalog";

    private static final Pattern TIMED = Pattern.compile("\\w+\\.(\\d{1,19})\\.catalog");

    private final Destination destination;

    /** A folder can hold millions of files, so each is listed once, and others wait for that. */
    private final Map<String, Long> times = new ConcurrentHashMap<>();

    public CatalogNames(Destination destination) {
        this.destination = destination;
    }

    public static String extensionAt(long asOf) {
        return asOf + SUFFIX;
    }

    /** The latest time that a backup with a manifest may have. If neither its id nor its folder tells, that is any time. */
    public long timeOf(String id) {
        RoundId round = RoundId.parse(id);
        if (round != null) {
            return round.asOf();
        }
        return times.computeIfAbsent(
                id,
                _ -> namesIn(id).stream()
                        .map(TIMED::matcher)
                        .filter(Matcher::matches)
                        .mapToLong(name -> Long.parseUnsignedLong(name.group(1)))
                        .max()
                        .orElse(Long.MAX_VALUE));
    }

    private List<String> namesIn(String id) {
        try {
            return destination.list(Layout.folderOf(id));
        } catch (ArchiveException e) {
            throw new ArchiveException(
                    "backup " + id + " may be the newest, and neither its manifest nor its folder can be read."
                            + " Mend them, or give a restore a time with --as-of. " + e.getMessage(),
                    e.isRetryable(),
                    e);
        }
    }
}
