package io.stillframe.archive.destination;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of things in a collection. */
public final class Layout {
    public static final String MANIFESTS = "manifests";
    public static final String DATA = "data";
    public static final String IDENTITY = "identity";
    public static final String REACHED = IDENTITY + "/reached";
    public static final String LOG = "log";
    public static final String CHECKPOINTS = "checkpoints";
    public static final String DAMAGE = "damage";
    public static final String HOLDS = "holds";
    public static final String MERGES = "merges";
    public static final String WORKERS = "workers";
    public static final String MANIFEST_SUFFIX = ".manifest";
    public static final String BAR_SUFFIX = ".erased";
    public static final String PUBLISHING_SUFFIX = ".publishing";
    public static final String DELETING_SUFFIX = ".deleting";
    public static final String DRAFT_SUFFIX = ".tmp";

    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,128}");

    private static final Pattern DATED_ID = Pattern.compile("(\\d{8}-\\d{6})-.*");

    /** How a cluster's ids begin. */
    public static final DateTimeFormatter ID_TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);

    private Layout() {}

    /** Whether the ids show that the first backup was started before the second. A cluster's ids begin with that time. */
    public static boolean startedBefore(String first, String second) {
        Matcher one = DATED_ID.matcher(first);
        Matcher other = DATED_ID.matcher(second);
        return one.matches() && other.matches() && one.group(1).compareTo(other.group(1)) < 0;
    }

    /** The second in which the id shows that its backup was started, as a timestamp; 0 if it shows none. */
    public static long startOf(String id) {
        Matcher dated = DATED_ID.matcher(id);
        try {
            return dated.matches()
                    ? TimeUnit.SECONDS.toNanos(
                            ID_TIME.parse(dated.group(1), Instant::from).getEpochSecond())
                    : 0;
        } catch (DateTimeParseException notADate) {
            return 0;
        }
    }

    /** Whether the id shows that its backup was started before the time. */
    public static boolean startedBefore(String id, long timestamp) {
        return startedBefore(id, idAt(timestamp));
    }

    public static boolean isId(String text) {
        return ID.matcher(text).matches();
    }

    /** Where a node tries whether it can write. Each has its own, since some stores limit the writes to one name. */
    public static String probeOf(int node) {
        return IDENTITY + "/probe-" + node;
    }

    public static String manifestOf(String backupId) {
        return MANIFESTS + "/" + checked(backupId) + MANIFEST_SUFFIX;
    }

    /** In a collection without a log, says that the backup's files are gone, so that a manifest which comes late does not count. */
    public static String barOf(String backupId) {
        return MANIFESTS + "/" + checked(backupId) + BAR_SUFFIX;
    }

    public static String folderOf(String backupId) {
        return DATA + "/" + checked(backupId);
    }

    /** The backup that a data file belongs to. */
    public static String backupOf(String name) {
        return name.substring(DATA.length() + 1, name.lastIndexOf('/'));
    }

    public static String markOf(String backupId) {
        return folderOf(backupId) + "/started";
    }

    public static String fingerprintOf(String backupId) {
        return folderOf(backupId) + "/fingerprint";
    }

    /** Says that a merged full has been compared with its cluster. */
    public static String proofOf(String backupId) {
        return folderOf(backupId) + "/proved";
    }

    /** Earlier releases wrote this as they began to delete a backup. */
    public static String tombstoneOf(String backupId) {
        return folderOf(backupId) + "/deleted";
    }

    /** Whether the name is that of a file directly in the backup's folder. */
    public static boolean belongsTo(String backupId, String name) {
        String prefix = folderOf(backupId) + "/";
        return name.startsWith(prefix) && name.indexOf('/', prefix.length()) < 0;
    }

    /** How the ids begin that are given at the time. */
    public static String idAt(long timestamp) {
        return ID_TIME.format(Instant.EPOCH.plusNanos(timestamp)) + "-";
    }

    private static String checked(String backupId) {
        if (!isId(backupId)) {
            throw ArchiveException.refused("'" + backupId + "' is not a backup id. `backup list` shows the ids");
        }
        return backupId;
    }
}
