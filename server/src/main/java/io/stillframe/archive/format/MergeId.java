package io.stillframe.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.Layout;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The id of a <i>merged full</i>, which was made of other backups and not read from the cluster. The id says so, and which
 * full it was made of. So both the log and the signed manifest tell that, also after that full has been deleted.
 */
public final class MergeId {
    private static final String MARK = "merged-";
    private static final int MARK_AT = "yyyyMMdd-HHmmss-".length();
    private static final int TAG_DIGITS = 12;

    private MergeId() {}

    /** Never the same twice, so that nothing that is known of a deleted backup is taken for true of a later one. */
    public static String create(String baseId, long asOf, RandomGenerator random) {
        return Layout.idAt(asOf) + markOf(baseId) + HexFormat.of().toHexDigits(random.nextInt());
    }

    public static boolean isMerged(String backupId) {
        return backupId.startsWith(MARK, MARK_AT);
    }

    public static boolean isMergedFrom(String backupId, String baseId) {
        return backupId.startsWith(markOf(baseId), MARK_AT);
    }

    private static String markOf(String baseId) {
        return MARK + Digests.sha256Hex(baseId.getBytes(UTF_8)).substring(0, TAG_DIGITS) + "-";
    }
}
