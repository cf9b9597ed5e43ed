package io.stillframe.archive.format;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * The id of a <i>round</i>: a short incremental of continuous backup, which a wider one will replace. The id tells all
 * that is needed to decide that, so it can be decided even for a round that never got its manifest.
 *
 * @param level 0 for the shortest. Any other incremental counts as above every level
 */
public record RoundId(String clusterId, int level, long from, long asOf) {
    private static final int CLUSTER_AT = "yyyyMMdd-HHmmss-".length();
    private static final String MARK = "-round";
    private static final int DIGITS_MAX = 19;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);

    /** Null for the id of any other backup. A regular expression took a second for 250,000. */
    public static @Nullable RoundId parse(String id) {
        int mark = id.lastIndexOf(MARK);
        int level = mark + MARK.length();
        int from = level + 2;
        int asOf = id.lastIndexOf('-') + 1;
        if (mark <= CLUSTER_AT
                || !isField(id, 0, 8)
                || !isField(id, 9, CLUSTER_AT - 1)
                || !isField(id, level, level + 1)
                || !isField(id, from, asOf - 1)
                || !isField(id, asOf, id.length())) {
            return null;
        }
        return new RoundId(
                id.substring(CLUSTER_AT, mark),
                id.charAt(level) - '0',
                Long.parseUnsignedLong(id, from, asOf - 1, 10),
                Long.parseUnsignedLong(id, asOf, id.length(), 10));
    }

    /** Whether a number stands there, with a dash or nothing after it. */
    private static boolean isField(String id, int start, int end) {
        if (start >= end || end - start > DIGITS_MAX || end > id.length()) {
            return false;
        }
        for (int i = start; i < end; i++) {
            if (id.charAt(i) < '0' || id.charAt(i) > '9') {
                return false;
            }
        }
        return end == id.length() || id.charAt(end) == '-';
    }

    public static boolean isRound(String backupId) {
        return parse(backupId) != null;
    }

    /** Any backup but a round is above every level. */
    public static int levelOf(String backupId) {
        RoundId round = parse(backupId);
        return round == null ? Integer.MAX_VALUE : round.level;
    }

    @Override
    public String toString() {
        return TIME.format(Instant.EPOCH.plusNanos(asOf)) + "-" + clusterId + MARK + level + "-" + from + "-" + asOf;
    }
}
