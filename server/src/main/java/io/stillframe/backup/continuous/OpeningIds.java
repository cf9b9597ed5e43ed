package io.stillframe.backup.continuous;

import io.stillframe.archive.format.RoundId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Knows the incrementals in which release 0.7.1 saves a job's rows before its keys open, since it may leave one unfinished. */
public final class OpeningIds {
    private static final Pattern FORM = Pattern.compile("\\d{8}-\\d{6}-(.+)-load(\\d{1,18})-\\d+");

    private OpeningIds() {}

    /** Whether it is such an incremental of this cluster, or one of its rounds. No job has a row for either. */
    public static boolean isRoundOrOpening(String backupId, String clusterId) {
        RoundId round = RoundId.parse(backupId);
        return round == null
                ? jobOf(backupId, clusterId).isPresent()
                : round.clusterId().equals(clusterId);
    }

    /** The job of this cluster whose rows the backup is for, if it is such an incremental. */
    public static Optional<Long> jobOf(String backupId, String clusterId) {
        Matcher parts = FORM.matcher(backupId);
        return parts.matches() && parts.group(1).equals(clusterId)
                ? Optional.of(Long.parseLong(parts.group(2)))
                : Optional.empty();
    }
}
